# A discard spared boots from before it

An independent model that tested the operator's tools found two ways, and neither was in 0.7.0. Each left 1,200 discarded rows on the map.

- A craft whose clock was an hour fast had lost its disk. `discard --late` then exited 0 and took nothing from that disk.
- A blank craft was discarded before it had heard from the others, and later got its backup.

**Cause.** The fast clock dated the loss after the discard. The blank craft named round 0, so every boot passed for a later one. The command knew better both times, from the other craft's replies.

**Fix.** A discard names the stream of the last boot that any craft in reach had seen, unless its round covers that. Neither that boot nor those before it on its disk are spared. This needs no clock.
It names a stream and no round, since a restore can give a round again, and those rows would be good ones.

**Cost.** Up to 9 bytes of roster for each discarded craft. If that boot runs on after `--late`, it loses its rows until it hears, as it does with a right clock. [Some cases remain](../discarded-rows-that-stay.md).

**Tests.** `tests/node/test_sparing.py` and `tests/admin/test_withheld_discards.py`. Of 300 simulated seeds, 115 and 140 fail, with the change and without. In both an image hears two discards again.
