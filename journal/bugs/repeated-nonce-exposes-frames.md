# A repeated nonce exposed frames (K83)

A model that reviewed the fleet key worked out a chance of 1 in 2,500 in ten years, and certainty for a snapshot of memory that is resumed twice. CCM and GCM then reuse their key stream.

**Fix.** Both links use ciphers whose key stream depends on the content. Both have the library's AES-GCM-SIV. A longer nonce would not have helped the snapshot.
The radio first had a SIV of our own, of keyed BLAKE2s and AES-CTR, to keep its tag of 8 bytes. Nobody outside had reviewed that, so it went before the release.

**Cost.** None on direct links. On a radio each packet grows by 8 bytes, which is 7% of an empty frame's airtime, or 2 to 3 kbit/s on the busiest channel of 300 craft.

**Test.** `test_a_nonce_that_repeats_gives_no_text_away` and `test_a_frame_is_sealed_by_the_librarys_cipher`.
