# A craft refused batches beside other busy programs

An independent model that tested the fixes for overload ran three craft, at one batch a second, beside busy loops on one core. They refused 52 to 62 of 90 batches. Release 0.5.0 refused none.

[Giving way](../starved-fleets.md#giving-way) was the cause. It shortens the kernel's queue only if the others in it give way too, so beside other programs the factor just grew.
A craft now gives way only where the fleet has twelve craft to a core on its machine.

The test is `test_it_does_not_give_way_to_other_programs` in `tests/node/test_crowding.py`.
