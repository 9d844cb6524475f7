# An old token was taken on trust

An independent model that tested failing disks read 10,000 rows in a partition. After a lost disk and 5,600 more feeds, its token got 200 with none of those rows.
Another, which tested the core, saw a good token refused nine times in 27 s, once for each page.

`Replica.reflects` said yes once the page that it lacked was 16 back. It now fetches the pages, a neighbour sends the earlier ones along, and a waiting read looks again four times a second.
`/v1/counted` waits up to 2 s, and then answers 503 where it used to say that the batch was lacking. A token from two years ago costs its reader's craft about 360 kB for each craft that it names.

`test_an_old_token_is_looked_up_and_never_taken_on_trust` in `tests/replication/test_pages.py` shows it.
