# Radar rows that overtook AIS made 60 vessels of 20

An independent model that tested the whole system found it. One track's rows came 10 s out of order. The cause and the fix are those of [the backlog](backlog-multiplies-vessels.md).

**Test.** `tests/model/test_weights.py`, order `overtaken`.
