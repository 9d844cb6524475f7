# With a round trip of 0.3 s, some batches were never counted

An independent model that tested the core put eight craft on links of 0.3 s, without loss. They never agreed.

On slow links a pull asks for one of three lanes of the keys. Lanes and links each went round by a counter of their own, so with three links each lane
was tied to one link for good. Now the link and lane that have waited longest go next.

That was not enough. The [new simulation](../spreading-on-any-links.md) showed a lane that was always taken by another link at the moment when the bridge was
free. So a lane that has been passed over for 1.5 s goes although it is taken, and a link that is known to be needed gets all lanes once any has waited 2 s.

The test is `test_slow_links_carry_every_lane` in `tests/replication/test_tangles.py`, and `wakemap chaos slow-links` has real craft. It costs nothing on fast links.
