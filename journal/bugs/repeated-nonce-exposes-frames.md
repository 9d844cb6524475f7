# A repeated nonce exposed frames (K83)

A model that reviewed the fleet key worked out a chance of 1 in 2,500 in ten years, and certainty for a snapshot of memory that is resumed twice. CCM and GCM then reuse their key stream.

**Fix.** Both links use ciphers whose key stream depends on the content. Direct links have AES-GCM-SIV, at the same size. On radios its tag would add 8 bytes to every frame, so there SIV is composed of keyed BLAKE2s and AES-CTR, with the old tag of 8 bytes.
A longer nonce would not have helped the snapshot. Opening a frame takes 11 µs, for 3.

**Test.** `test_a_nonce_that_repeats_gives_no_text_away`.
