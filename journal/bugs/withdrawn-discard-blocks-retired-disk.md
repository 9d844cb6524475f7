# A withdrawn discard kept a retired disk from being counted

Found by an independent model that tested the fixes to the administrator's commands. After a restore, a repeated `retire` said that nothing more had come. The fleet counted 500 of 2,500 saved rows.

**Cause.** The retired disk still had a discard that the folder had withdrawn, so it refused the folder's roster as old, and the hand-over with it. The command reported any failure as an empty disk.

**Fix.** A retired craft answers the authority's signed call for its batches, whatever its roster has besides. If the carry fails, the command says so, and advises keeping the disk.

The test first passed without the fix, which showed a second fault. Given the retired craft's `--api`, the command took the discard back from it, and sent it to the fleet.
A craft that is shut out no longer counts as proof that the fleet still has a discard.

**Test.** `test_a_retired_craft_hands_over_again_to_a_restored_fleet`, with `withdraws`.
