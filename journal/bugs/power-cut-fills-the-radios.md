# After a power cut, cards crowded batches off the radios

Found by the benchmark of 300 real craft on 300 kbit/s, which agreed 42 to 51 s after a power cut. The model took over 60 s.
Every boot sent a new card, catching up made each craft report loss on its card, and each repeated call took 16 to 27 bytes. Every craft relayed all three.
On radios, loss and lag are now shown only once they have lasted 40 s, a card with nothing new waits for a calm channel, and a repeated call takes one byte.
The cost is that `status` shows a radio's trouble, and its end, 40 s later. [A power cut on radios](../a-power-cut-on-radios.md) has what each part gains, and what is left.
`tests/replication/test_power_cut.py` and `tests/node/test_shown_health.py` show it.
