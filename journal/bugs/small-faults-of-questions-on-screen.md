# Small faults of the page and the commands

Independent models that tested the clients and the commands found these.

| Fault | Cause and fix | Test |
|---|---|---|
| For one gate and hour the page's margin was 0 to 36, and the command's 0.1 to 1.7 | The page asked for January 2024, since when clocks have changed. It now asks for the latest such hour, as the command does | `map/test_asking.py` |
| The list showed shares of all time under every period | It used `measurements`. It now uses the period's `vessels`, or "?" for an hour that was never watched | `map/test_nothing_false.py` |
| The page spoke of rows and of a `polygon` | It quoted the API. The refusals that its controls can cause are reworded | `map/test_asking.py` |
| `--at "Monday 08:00-09:00"` meant 17:00 | The end passed for an offset. A later second time is refused. That also refuses a true "03:00-05:00", and says to write -0500 | `questions/test_times.py` |
| `match --json` and `patterns --since --json` had no version | They made their own replies. `match` now also reads one held map | `questions/test_on_craft.py`, `questions/test_changes.py` |
| `watch("name")` split the name into letters | A string is iterable | `client/test_operator.py` |
| Once, among patrols, a pattern left the list with no event | Only births and merges were told. Leaving now is too. Why the model dropped it for some minutes is not known | `map/test_nothing_false.py` |
