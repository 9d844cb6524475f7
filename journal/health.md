# What a craft says of its own health

## The problem

With 85% loss at one craft, `status` said that all was well, and its feed said "overloaded": batches had
timed out behind one that waited for its keepers. A craft that was cut off answered as if it were not. A
map whose sensors were dead said "Live".

## Loss

Only the last was built. The others failed on reading the code.

| Measure | Why not |
|---|---|
| Pings without a pong | On a radio, pings to a craft that was just heard are never sent, so they look lost |
| Requests that time out | A busy processor looks like a lossy link |
| Gaps in what a craft receives | Blind to a craft whose transmitter is the weak part |
| **Gaps in the ciphers' counters, and the receiver tells the sender of a heavy loss** | |

The counters are there already, on both kinds of link. A report is 21 bytes each 5 s, from 15% on a direct
link. On a radio it starts at 70%, since the edge of every range is lossy and all in range pay. So a
transmitter that loses under 70% shows only as old news. A craft's figure is the low median of its links,
so one bad craft makes no other look bad, even in a fleet of three.

"Behind" is the time since a craft last held all that one neighbour did, which both ways of spreading
already report for catching up. The age of other craft's news would count those that are merely off.

## On the card

Loss is in tenths, and times are rounded down to a doubling, with 0 for "well". A bucket allows six changes
at once and then one a minute. A change is a step of about 10 bytes, so 300 craft make at most 0.4 kbit/s
before relaying.

| 20 real craft on radios of 4 km, for 2 minutes; one run each | Changes, in all | Loss shown |
|---|---|---|
| 2% loss | 0 | None |
| 30% loss | 31 | 30% in 95% of looks; else 20 or 40% |

At 85% loss both ways a card never gets out, which the first design missed: others showed only
"unreachable". They now show what they measure on their own link to it, once its news is 8 s old. Going by
"unreachable" failed on radios: any frame that is heard makes a craft reachable, so its old card said
that all was well. The age of news therefore goes by cards and counts alone.

## "Live"

The rows' own times cannot decide: clocks may be wrong, and a replayed file is old. So the map is live while
batches arrive, or a receiver hears anything. A batch that comes in a backlog, after a boot or a heal, may
be of any age, and only there do its rows' times count.

The age of the news is no part of `/v1/patterns` or `/v1/velocity`, whose replies are equal at all craft
that hold the same summaries. The commands read it from `/v1/fleet`.

`SensorSilent` goes by vessels heard, and not by lines: a transponder with a dead antenna still prints its
own position.

## Opening the map at another craft

| The key goes by | |
|---|---|
| The address's fragment, as before | It stays in the bar and the history when the page fails to load |
| `window.name` | After a failure, the next site in that tab can read it |
| **A message to a new tab, for that origin alone** | The old picture also survives a failure |

Cards give each craft's API by the host in its certificate. The roster could not: `move` does not change it,
and older fleets have no hosts there. The browser asks `/healthz` itself, since only it knows what it can
reach and trusts. That opens `connect-src` in the page's policy; scripts stay limited to its own.

## Not done

No Grafana was at hand. The dashboard's queries and the alerts run against Prometheus in
`tests/node/test_prometheus.py`, but its layout has never been drawn.
