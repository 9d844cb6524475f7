# Finds that have not been traced (open)

| Found by | What showed | Test |
|---|---|---|
| The storms | In 1 of about 2,000, two running copies that restarted twelve times in 40 s made 12 streams, where the check allows 10. Each boot has a new allowance | None |
| The storms | In another, a craft made no fresh save for over 5 s after its second copy had stopped. It still took turns with it, for up to 16 s | None |
| The storms | In a third, a fresh save on radios took just over 5 s, straight after backlogs. Two keepers lacked the fine body, and the letters were held back | None |
