# Slow downloads, and craft that roam

## Slow downloads

An answer for 10,000 points was solved as the caller read it, so each slow caller held the map of its own
moment. Twenty took a craft from 96 to 608 MB.

| Option | Verdict |
|---|---|
| Allow two old maps, and break the oldest download | Twenty honest slow callers would keep breaking each other |
| Hold only the bodies, and fuse again for each part | 3 MB each, but six fuses for one answer |
| Spool the reply to disk | 22 MB of wear for each |
| **Solve first, and hold the rounded numbers** | 4.8 MB for 120,000 candidates, a fifth of their JSON, and the reply is unchanged |

Large answers are solved one at a time, so at most one old map lives. Past 48 MiB of unsent answers a large
call gets 429; calls of up to 500 points never do. The same twenty callers now take a craft from 95 to 211 MB,
with its map, and seven are told to retry.

## Craft that roam

The map's size is the sum of the streams' bodies. That is small while each craft keeps to a sector. Here each
of 300 saw twelve fields at 72 random places, and made 160 pieces.

| Pieces | Bodies, MB | First point, s |
|---|---|---|
| 3,700 (sectors) | 1.5 | 0.2 |
| 4,900 | 3 | 0.7 |
| 19,000 | 13 | 3.3 |
| 48,000 | 32 | 13 |

Most of it is the search for neighbours, since every piece overlaps hundreds. A mend would have to merge
statistics across streams before the join, and a body has one writer. The manual states the limit instead.
