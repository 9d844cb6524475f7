# One batch resent after a heal made up to 190 vessels of 20

An independent model that tested the answers found it. The cause and the fix are those of [the backlog](backlog-multiplies-vessels.md).

**Test.** `tests/model/test_weights.py`, order `late`.
