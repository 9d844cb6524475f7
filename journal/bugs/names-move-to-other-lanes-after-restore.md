# Names moved to other lanes after a restore

Found by an independent model that tested backups and restores. Two files of the same hour each had a named lane. After a restore they were fed in the other order, and each lane had the other's name.

**Cause.** An id is a hash of a craft and a stamp, which was only the fleet's time and count. A restored fleet passes through the same ones again.

**Fix.** A stamp also has 12 bits of a hash of its batch's positions. Adding them to the count would have let a younger piece pass for the older, so the count is spread first.
A random salt would have cost a lane its name even when the same rows come again.

**Left.** Two stamps of the same second and count still agree once in 4,096 times. Beyond 134 million rows, stamps of one second that are under 4,096 rows apart may swap their order.

**Cost.** A stamp keeps its ten bytes, of which 12 more bits do not pack. On five kinds of world (12 craft, one fresh seed), a whole summary was 5 to 8 bytes larger than under 0.7.0, with other changes to the model. No id was lost, and the grouping scored the same.

**Test.** `tests/model/test_ids_after_restore.py`.
