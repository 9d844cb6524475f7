# Two gateways that had met by radio never used their direct link

An independent model that tested the radios found it. A craft holds one address for each other craft, and the sweep pinged that one, on the radio, for ever. Frames that came one
way, or one in ten, also kept the other from falling silent.

Now the sweep pings the address on the card too, and takes in every craft that is heard only by radio. A reply from that address has it used, and it is then pulled from every 3 s.
A mere message from there no longer does: over a one-way direct link, each ping would have cut off a keeper on the radio.

The test is `test_gateways_that_met_by_radio_use_their_direct_link` in `tests/replication/test_tangles.py`, with a mutant.
