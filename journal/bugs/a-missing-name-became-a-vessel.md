# A client saved rows without a track as the vessel "nan"

An independent model that tested the clients found it, with `DataFrame.to_dict("list")`. A forecast had 70 vessels for 139.

**Cause.** numpy turns a list of names and NaN into strings.

**Fix.** The values are checked as they were given. A column that is a mapping, as from `to_dict()`, now raises `ClientError` and not `IndexError`.

**Cost.** One more pass over a column of names.

**Test.** `test_a_frames_dictionary_is_refused_with_its_cause`, in `tests/client/test_exact_values.py`.
