# Saved airtime overran radios that spread their duty evenly

Found by an independent model that tested the radios. With `--duty 2.8`, behind radios that allow bursts of 3 kB, five craft saved 45 to 57 of 300 batches and did not agree.
It was a regression: since the account is on disk, a new craft starts with airtime in hand. It spent that into the radio's queue, and every save waited there.
A craft now runs ahead of the even pace only while neighbours echo its frames promptly. [A duty that is spent evenly](../a-duty-spent-evenly.md) has the options and costs.
`tests/replication/test_even_radios.py` shows it.
