# A lost pull held up a craft's other links

Found by a search of simulated tangles: 88433 took 31.5 s to agree, and another run on its links 42 s.
Only one distant link at a time may bring wholes. A link gave up its claim as its pull left, so nothing repeated a lost pull while the others waited for it.
The claim now ends with the reply, and both runs take 12 s. One of six runs on a shared line went from 15 s to 19. [Bridges and thin lines](../bridges-and-thin-lines.md#two-regressions) has the runs.
`test_a_tangle_of_radios_and_direct_links_agrees_in_30_s` in `tests/replication/test_poor_bridges.py` shows it.
