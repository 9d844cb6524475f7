# A member could acknowledge a save for its keepers (K77)

A model that reviewed the eased tests of 0.7.0 found it. On a radio an acknowledgement was a checksum under the fleet's one key, so any member could send it under any name.

**Fix.** The checksum is keyed by a secret of keeper and asker, and an acknowledgement in any other form is refused. It costs no airtime but the certificates. [Meeting on a radio](../meeting-on-a-radio.md) has the options.
A member can still [lie under its own name](../what-no-key-can-do.md), and so have a batch called saved.

**Tests.** `tests/replication/test_acks.py`, and `test_a_member_under_another_crafts_name_cannot_make_its_mark`.
