# Finds that have not been traced (open)

| Found by | What showed | Test |
|---|---|---|
| The benchmark | [Queries queue at 300 craft](results.md#release-060) | None |
| The tangles | Of about 800 seeds from 10000, seven were late. Besides 10231, seeds 10433, 10487, 10617, 10710, 10757 and 10796 agree after 30.5 to 57 s | `test_tangles_that_are_late_for_no_known_cause` |
