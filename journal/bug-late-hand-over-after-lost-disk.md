# A hand-over comes too late for an origin that lost its disk (open)

Found by an independent model that tried to break the new `retire`. Two keepers with a craft's last 20 batches were
retired while off, and the craft lost its disk. It claimed its stream from the third keeper and saved on, so 750 of
1,750 rows counted. That is three bad disks at once. The claim could await those keepers, but `retire` must end every
wait for a sunk craft, and nothing tells the two apart. No fix was built.
`test_keepers_that_return_late_make_up_for_the_origins_lost_disk` in `tests/replication/test_hand_over.py` is expected
to fail.
