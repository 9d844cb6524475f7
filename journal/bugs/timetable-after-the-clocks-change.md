# After the clocks change, `at` puts a rush in the wrong hour

An independent model that tested the inputs found it. The figure is still wrong: a fleet knows no time zone, and its hours are those of UTC.

**What changed.** If a date on which clocks change lies between the first vessel and the time asked, or the last vessel, the margin also holds the hours on either side. That widens it only where those differ.
A fleet that is half a year old always has it.

**Left to try.** The roster could name the harbour's time zone, and each craft file its rows by local hours.

**Test.** `tests/model/test_usual.py`, `test_a_margin_allows_for_a_change_of_the_clocks_only_across_one`.
