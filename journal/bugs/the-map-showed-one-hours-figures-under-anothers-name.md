# The map showed one hour's figures under another's name

An independent model that tried the map in Chromium found it, once with a count 14 times too high. It also found that a gate's panel covered the period's buttons without naming the period.

**Cause.** The slider's label followed `input`, and the question only `change`. Also, the list, the lines and the shading were tagged with the reply's `period`, which is `present` for every hour. The list and the lines were never even asked for with `at`.

**Fix.** Each part is tagged with the query of its time, and shows only while that is the chosen one. Between a move of the slider and its question, which is asked after 200 ms of rest, all parts are hidden. The panel and a download's name say the period. Two buttons step the hour, for phones.

**Cost.** A craft shares the lines of Now and All time among its pages, but traces an hour's for each page.

**Tests.** `tests/map/test_asking.py`: `test_no_figure_of_another_hour_stands_beside_the_slider`, and the tests before and after it.
