# A gate hid its water's age, an export made up one, and density ignored a pick

An independent model that tested the reading side found all three, which 0.7.0 has too.

| What it showed | Cause | Fix | Test |
|---|---|---|---|
| A gate in water that was last watched three days ago said "Now", and 59.8 an hour | The reply had no age | Gates and zones have `last_watched`, and the panel gives it for stale water | `map/test_asking.py` |
| After a file that was dated a month ahead, an export called fresh water "over 1 d old" | Ages counted back from the newest watch | No watch counts as later than both the craft's clock and the caller's. With the craft's alone, a second model made old water fresh by a slow clock | `export/test_water.py` |
| Under "Only" one pattern, Density shaded all | The page asked for no pattern | It asks for the picked one | `map/test_water.py` |
