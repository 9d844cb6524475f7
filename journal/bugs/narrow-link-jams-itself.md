# A craft on a narrow direct link could jam itself

The model that worked on agreement traced why 120 modelled craft on 60 kbit/s took 68 s to heal. Two of them were far behind their own side before the heal began.

Each had about ten replies of 5 to 20 kB on their way, with the same steps. Its queue overflowed, so every reply seemed stalled, and it pulled the same from yet another craft.
The queue also made each new link seem distant, which widened its window, and a link that passed for a bridge was given 128 kbit/s.

A craft now sends no pull while three long replies fill its narrow radio. If all its fragments come slowly, a bridge has no more than its share of a window either.
[The figures, and the cost](../bridges-and-thin-lines.md#a-second-attempt), are with the other changes to full links.

`test_direct_links_that_are_nearly_full_heal_in_30_s` in `tests/chaos/test_limits.py` fails outright beyond 55 s.
