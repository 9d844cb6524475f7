# An outage counts as empty water where each craft had few vessels (open)

An independent model that tested files and clocks found it. Five hours without rows gave 20 vessels at 3 craft, and 9.3 at 12. Each origin judges alone whether it saw its vessels leave, and with under three in sight its rows end the same way in both cases. Only the fleet could see that all fell silent at once, and a body does not list the gaps that it has counted as watched.

**Test.** `tests/model/test_open_faults.py`, `test_an_outage_of_all_craft_is_not_watched_however_few_vessels_each_had`.
