# A new route was not usual

An independent model that tested the clients found it. A ferry had run six times an hour for the last 4 of 21 watched days. `at` gave 2.9 [0.9, 4.95], where 0.7.0 gave 6.2.

**Cause.** So that one regatta is not usual, a new route's traffic was spread over a fortnight. Its week was also held against all the watch, so the weekdays that it had not yet lived counted as rests.

**Fix.** A route has *opened* if it was absent for a watched week, and has since run for three days. For its first fortnight, both its level and its week are of its own life.
Mending only the level would give 7/4 of the truth on four weekdays, and none on the others. The week of absence keeps a weekday ferry from passing for new when the watch began on a Saturday.
A younger route is still spread over a fortnight, but the margin also holds what it would be if it came every week.

**What failed.** A day and a half was tried first. An independent model that tested it found that a weekend's regatta then gave 5.3 an hour on Wednesdays.

**Cost.** An event of four days or more now passes for usual on the weekdays that have not come since it began. They correct it within a week.

**Test.** `model/test_new_routes.py`.
