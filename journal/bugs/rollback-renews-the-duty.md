# A rollback renewed a craft's saved airtime

Found by reading the code. The duty's account is on the disk, so an image brought back up to a tenth of an hour's share, which the craft might have spent since.
A craft that calls the roll, which it does on any sign that its disk is old, now pays back all that the disk showed at its boot.
An image of the same boot, with no save since, still leaves no sign. Only starting every boot with nothing would cover that, and [patrols then never catch up](../patrols-and-the-duty.md).
`test_an_image_that_proves_old_brings_back_no_airtime` in `tests/replication/test_duty.py` shows it.
