# The test of one slow save timed out now and then (K88)

The developers saw it in one run of CI in two. The product was right, and the test's mock was wrong.

**Cause.** The test holds every save back until 32 calls are folded. Its mock refused a call that had waited 0.1 s for its predecessor. A refused call is repeated only once an
earlier one has ended, and none could end before all 32 were folded. So any pause of 0.1 s while the calls were on their way locked the test. A real craft ends each call within 2 s.

**Shown.** With the process paused for 0.15 s after the third call, 5, 5 and 12 calls were folded in three runs, and the rest were refused. All 100 were saved in order once saves were let go.

**Fix.** While the mock holds its replies back, it holds back refusals too. No limit or assertion changed. A longer patience in the mock would only have made the lock rarer.

**Tests.** `client/test_window.py`: the same test now also runs with one call 0.3 s late, which locks the old mock every time. A new test makes the refusals on purpose, and checks the order.
