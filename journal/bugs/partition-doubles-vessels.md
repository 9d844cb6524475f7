# One far boat made a lane count twice during a partition

An independent model that tested the answers found it. The cause and the fix are those of [the relief](relief-doubles-vessels.md).

**Test.** `tests/model/test_watching.py`.
