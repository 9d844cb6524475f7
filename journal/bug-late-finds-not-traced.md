# Finds that have not been traced (open)

| Found by | What showed | Test |
|---|---|---|
| The benchmark | [Queries queue at 300 craft](results.md#release-060) | None |
| The tangles | Of about 800 seeds from 10000, seven were late. Besides 10231, seeds 10433, 10487, 10617, 10710, 10757 and 10796 agree after 30.5 to 57 s | `test_tangles_that_are_late_for_no_known_cause` |
| The storms | In 1 of about 2,000, two running copies that restarted twelve times in 40 s made 12 streams, where the check allows 10. Each boot has a new allowance | None |
| The storms | In another, a craft made no fresh save for over 5 s after its second copy had stopped. It still took turns with it, for up to 16 s | None |
| The storms | In a third, a fresh save on radios took just over 5 s, straight after backlogs. Two keepers lacked the fine body, and the letters were held back | None |
