# A feeder took a turn that no craft had given, and lost one beside a hung craft

An independent model that read the turns gave both as leads. Scripted craft then showed them.

**Cause.** No answer within 5 s passed for "free", so on a slow link two ledgers could feed one file at once. A renewal waited 15 s for every craft, so with one that hung, the second ended after the turn had lapsed.

**Fix.** Both now ask in one way: for 5 s, and for 15 s only if no craft has answered. No answer gives no turn.

**Cost.** Where every answer takes over 5 s, each is asked for twice.

**Tests.** The last two in `tests/feeder/test_turns.py`.
