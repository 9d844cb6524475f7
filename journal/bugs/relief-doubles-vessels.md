# One far boat made a relieved lane count twice

An independent model that tested the answers found it. Streams were taken to share water by their boxes, which one row stretches. A stream now watches a piece if its own traffic has sailed 2 km in the squares that hold most of it, and its box holds the piece's middle. The box alone keeps out a neighbour that shares the squares along its border. A relief that sees only empty water no longer counts as watching.

**Test.** `tests/model/test_watching.py`.
