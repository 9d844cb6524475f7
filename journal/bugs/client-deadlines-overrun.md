# The client overran its deadlines

An independent model that tested the clients found it. 30, 10 and 5 s took 59, 36 and 30.

**Cause.** `send` looked for progress once in each period. Reads tried silent craft one by one. `watch` waited for three missed comments.

**Fix.** Patience runs from the last settled batch. After one silence all other craft are tried at once. A quiet `watch` asks its craft every 2.5 s.

**Test.** `test_any_number_of_silent_craft_cost_one_timeout_and_all_of_them_two` in `tests/client/test_operator.py`.
