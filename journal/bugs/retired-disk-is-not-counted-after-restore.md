# A retired craft's disk was not counted after a restore

Found by an independent model that tested backups and restores. A craft had handed over, and the others were then restored from older copies. Its disk alone had 2,000 saved rows, and nothing could bring them back.

**Cause.** A craft that has handed over is shut out for good, and `keys` told the restored craft so.

**Fix.** The folder notes which craft left in good order. Repeating `retire` for one carries its disk to three craft again, under the authority's signature. A command that finds the hand-over forgotten says to do that.
`--stolen` ends this for good. Letting the craft in again would have needed no command, but every join of rosters rests on a shut-out never being undone.

**Left.** A folder of 0.7.0, or one that is itself from before the hand-over, cannot tell such a craft from a stolen one.

**Cost.** None, unless `retire` is repeated.

**Test.** `test_a_retired_craft_hands_over_again_to_a_restored_fleet`, in `tests/admin/test_restoring.py`.
