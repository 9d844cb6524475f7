# A rollback renewed a craft's saved airtime

Found by reading the code. The duty's account is on the disk, so an image brought back up to a tenth of an hour's share, which the craft might have spent since.
A craft that calls the roll, which it does on any sign that its disk is old, now pays back all that the disk showed at its boot.

An image of the same boot, with no save since, leaves no sign. So a craft now earns eight tenths of its share, for nine, and every hour has room for its savings twice.
A second return to that image shows, since the boot between has left a card. The cost is that a craft can keep up 2.24% of the time under a duty of 2.8%, for 2.52%.
Its even pace, which sets its timers, is still nine tenths. Halving the savings would also have done, but a return needs those, and the mean patrol uses only 1.2%.

Two restores of images in one hour, each taken with savings in hand and restored after they were spent, can still exceed the duty. No rule that keeps savings through a boot covers any number of them:
the craft holds the same whether it was switched off at the image or ran on, so whatever it may spend in the first case it spends again in the second.
Starting every boot with nothing would cover it, but [patrols then trail by a minute](../patrols-and-the-duty.md).

`test_an_image_that_proves_old_brings_back_no_airtime` and `test_an_image_that_leaves_no_trace_gives_no_hour_more_than_its_share` in `tests/replication/test_duty.py` show it.
