# Craft that shared a lane and then took turns misjudged its long run

It was a known issue, and could be worse than 0.5.0. The long run is vessel time over the union of the watches. A body lists eight outages, and the overlap before them was guessed from that since.

**Fix.** It is now measured. Each stream keeps a bottom-k sketch of its watch: of the instants on a five-minute grid of the fleet's time, the 30 of least rank. All streams rank alike, so the share of
marks that they have in common is their overlap. It is exact for craft that always share or always alternate, it merges when a stream is absorbed, and the order of arrival plays no part.

| 32 random histories of 30 to 70 days, on two or three craft | Vessels over the truth |
|---|---|
| The guess | 0.53 to 2.2 |
| The sample | 0.91 to 1.13 |

**Not built.** Seconds watched for each day cannot tell alternate hours from shared ones. A running total at the origin depends on the order of arrival.

**Cost.** Up to 63 bytes of gossip at each outage after a stream's eighth, and when a mark changes. The format is the same: they lie in the tag of the stray component, which no release reads.

**Test.** `tests/model/test_watching.py`, `test_craft_that_change_between_sharing_and_turns_keep_the_long_run`.
