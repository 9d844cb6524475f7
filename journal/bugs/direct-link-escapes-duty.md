# A direct link left through the radio, uncounted

Found by an independent model that read the code. With `--seed` on the radio's subnet and `--duty 0.1`, a radio sent for 6 s in 70, where 3.6 s an hour are allowed.
Airtime was counted only where frames and keys are made. Under a duty, the direct link now sends nothing whose route is the radio, and says so if the craft is alone.
Whatever else the interface sends is charged to the account. The cost is a look-up of each peer's route every second. [The API's replies](api-replies-exceed-the-duty.md) needed more.
The same reader saw that one frame can exceed the margin of a very small duty. The margin is now at least two frames.
`test_under_a_duty_nothing_leaves_through_the_radio_uncounted` in `tests/node/test_radio.py`, and `test_a_share_of_a_few_frames_an_hour_is_kept_too` in `tests/replication/test_duty.py`, show them.
