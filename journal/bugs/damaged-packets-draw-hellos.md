# An outsider could provoke hellos (K82, partly open)

A model that reviewed the fleet key found it. One damaged packet a second cost a channel 13 kbit/s, since it kept its sender's name, and looked like a frame under a new key.

**Fix.** The name is now masked by the whole packet, and a craft asks only a name that it has met, or seen on two packets. An hour of damaged packets draws nothing. A stranger with a new key is asked one frame later.

**Open.** A true recording from between two retirements still draws questions from a craft that has booted since, at the old pace. A frame that told its key's number of retired craft would end that, for a byte of every frame.

**Tests.** `test_damaged_packets_deliver_nothing_and_draw_no_answer`, and the expected failure `test_a_recording_from_between_two_retirements_draws_no_question`.
