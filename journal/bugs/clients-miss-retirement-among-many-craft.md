# Clients missed a retirement when most craft were off

Found by an independent model that tested keys and certificates. Clients knew 36 boats, of which four ran. After 65 s, 9 and 11 of 20 still read the stolen one.
It also read in the code that a stream of events was checked only when it fell silent.

**Cause.** A client asked three addresses at random every 20 s, and no more if they failed. It did that only when it made a call.

**Fix.** It asks until three have answered, or all were tried. Each failure allows three more at once, up to 128. While any call is open, it goes on asking, and cuts off a craft that proves retired.
Widening by time, and not by failures, would be quicker past addresses that drop packets. But it would start dozens of handshakes on every slow link, so it was not built.

**Cost.** A client that reaches fewer than three craft tries all its addresses every 20 s. A command that ends within a second may still miss the news.

**Test.** `test_a_client_finds_the_one_craft_that_knows_and_ends_a_busy_stream`, in `tests/admin/test_trust.py`.
