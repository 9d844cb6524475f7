# Sensors that state no watch added up

An independent model that tested the answers found it: three craft that saw one lane of 20 gave 61. [The design entry](../telling-repeats-from-shares.md) has the cause, the fix and what is left.

**Test.** `tests/model/test_repeats.py`.
