# A source's second polygon for the same time was not watched

An independent model that tested the answers found it. Its lane had density 0, and a gate of 0 for 60. The cause and the fix are those of [the restated watch](restated-watch-counts-again.md).

**Test.** `tests/model/test_watched_once.py`, `test_a_source_may_watch_two_waters_at_once`.
