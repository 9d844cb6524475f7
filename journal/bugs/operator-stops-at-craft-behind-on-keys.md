# An operator stayed at a craft that lacked the new key

An independent model that tested the clients found it. Every read failed, though four others would answer.

**Cause.** It raised on the first 401.

**Fix.** A denial is final only once every craft was tried.

**Test.** `test_a_craft_that_is_behind_on_keys_is_passed_over` in `tests/client/test_operator.py`.
