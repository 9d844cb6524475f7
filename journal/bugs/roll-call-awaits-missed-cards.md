# A lost disk on a radio waited for cards that it had missed

Found by the project's model of radios: among 100 craft on 500 kbit/s, an empty disk answered after 37 s, and after later changes 67.
We had blamed the one neighbour that sends everything. **That was wrong:** a trace showed that the disk was full after 14 s. The rest went on the last two or three answers to its roll call.

Each answer is one step of a card. A stream's missed step shows with the next, but a busy craft's card has no next. Only the listings found it, and while batches flow they come round about once a minute.
For 40 beats after a roll call, craft now list as often as when batches have stopped. Two seeds went from 67 and 30 s to 15 and 19.
The cost is 2% of the channel, for 0.3%, during those beats.
`test_radios_whose_frames_collide_catch_up_in_30_s` in `tests/chaos/test_limits.py` shows it.
