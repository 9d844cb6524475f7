# A batch that the model failed on took whole streams with it

A review of replication found it by reading. If that batch also absorbed a finished stream, all of the smaller stream's rows went to `other`.
The fold is now tried again with the batch's own rows only counted. If that fails too, all is counted as before.

**Test.** `test_a_batch_that_the_model_fails_on_takes_no_absorbed_stream_with_it` in `tests/node/test_exact_state.py`.
