# Finds that have not been traced

These were in the protocol that [chained boots](../chained-boots.md) replaced, and their test went with it. Every storm still demands a fresh save within 5 s, though on radios with a wider window.

| Found by | What showed | Test |
|---|---|---|
| The storms | In 1 of about 2,000, a craft made no fresh save for over 5 s after its second copy had stopped. It still took turns with it, for up to 16 s | `test_storms_in_which_a_fresh_save_has_been_late` |
| The storms | In another, a fresh save on radios took just over 5 s, straight after backlogs. Two keepers lacked the fine body, and the letters were held back | The same |
