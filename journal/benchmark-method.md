# How the benchmark measures

The headline is radio load at a given freshness, against two rivals. Each of those is easy to
flatter, so this note records the choices. The method itself is in `docs/benchmarks.md`.

## Bytes come from the kernel

A craft's own counter misses whatever its author forgot. Three traps on loopback, each now held by
`tests/lab/test_network.py`:

- Loopback's MTU is 65,536. The benchmark sets 1,500 in a network namespace of its own, and counts
  in `prerouting`, after fragmentation: a 3,200 B datagram counts 3,268 B.
- TCP's segmentation offload would carry 64 KB behind one header whatever the MTU. For the rivals it
  is turned off (`gso_max_segs 1`): 14,480 B then counted 15,112 B one way and 580 B of
  acknowledgements back. It stays on for wakemap, whose only TCP is the uncounted HTTP.
- A drop in the `output` hook fails the sender's `sendto`, which a radio would not. Cuts are in
  `prerouting`, after the sender's counter and before the receiver's.

Reading all counters takes about 12 ms with two addresses, mostly starting `nft`. A cut is a set of
address pairs: loading all pairs took 1.5 s at 300 craft and 17 s at 1,000, so limited reach is set
before the traffic.

## The rivals speak the craft's HTTP

The alternative was for rival processes to make their own traffic and log arrival times. That is a
second definition of freshness, to be kept equal by hand. Instead a rival answers the four calls
that the harness needs, and one harness drives all three systems.

- Rows take 12 B, not the 16 B of the first estimate, since 16-bit columns scaled within a batch
  keep 2 cm and 0.3 mm/s. That makes every ratio a quarter smaller than that estimate's.
- Gossip's four peers are fixed. With peers drawn for each batch, a craft is missed with
  probability about e^-4, so nearly every batch misses one of 300 and freshness has no p99 at all.
- Gossip bundles its writes for 25 ms. Unbundled, 300 craft make 360,000 writes a second, and the
  run would measure the machine's processors.

## Freshness is sampled by stream, and errs late

Watching every stream at every craft is N^2 updates a second: a million at 1,000 craft. The watch is
filtered to the streams of 30,000 / N craft. The filter cannot be fixed in advance, as a stream's id
is known only from a receipt and changes when keepers die, which is just when freshness matters. So
the watches are reopened when a sampled craft shows a new stream, after 0.4 s to gather others. The
cost shows on NATS at 20 craft: the worst batch took 10 ms once warm, and 422 ms in the first
second. That error is confined to a stream's first batch, and is never in the fleet's favour.

For craft on other machines, stamping arrivals on the craft would remove the HTTP path from the
figure but trust their clocks. One clock and a stated upper bound was chosen; `ping` shows the
size of the slack.

## Vessels have a process of their own

A second of vessels for 75 sectors takes 20 ms at 300 craft and 38 ms at 1,000. In the sensors' loop
that alone would exceed the 25 ms target for a save. With the vessels in a separate process, sensors
were 1.5 to 3 ms late at p99 (20 craft, three cores).

## What the first real runs changed

- **Agreement read 30.1 s** after a kill under limited reach. The craft had agreed long before: one
  batch stayed in doubt, and the check waited for its sensor to give up. The check now polls while
  the sensors drain, and dates agreement from when the final digest was first seen everywhere.
- **99% of queries were misses** at 300 craft on a machine that other work had saturated. Each query
  had ten seconds from when it was due, so behind a ten-second queue every one was cancelled just
  after it was sent, and the report could not tell a slow craft from a dead one. Now a query that
  is sent may finish, and its time without the queue is reported too.
- In that run (commit 59f9f5e, 20 s, timings worthless) the harness took 1.0 core, and the busiest
  craft of the rivals moved 24.1 Mbit/s by gossip and 5.8 through NATS. The arithmetic for 12 B rows
  gives 23.5 and 5.9 before headers.

## What each figure means

| Figure | Method |
|---|---|
| Radio load | IP bytes of peer traffic at MTU 1500, each way, with every header. *Busiest* is the highest mean of any craft over the phase; *worst 10 s* is the highest of any craft over any ten seconds |
| Freshness | From when a batch was due at its sensor until `/v1/watch` of the last craft announced it. A batch that was ever refused, or that missed a craft, is a miss |
| Save | From when the harness submitted a batch until its sensor read `saved`. Up to 0.8.0 it ran from when the batch was due, and so [timed the harness](reads-from-a-cut.md#the-benchmark) |
| Point, list | From when a query was due until its reply was decoded. A query waits for the operator's last, whose token it carries. A failure, ten seconds of waiting, or ten without a reply, is a miss |
| Unqueued | The same queries, from when each was sent. Where point and list are far above it, the craft cannot keep up |
| 10k points | A 100 x 100 grid as JSON, to the last byte, every ten seconds. It goes to a craft with no operator, if there is one, so the first includes a fuse from nothing |
| Ping | `/healthz` at that craft: what the HTTP path alone takes |
| CPU | User and system time of the craft's processes, in cores. It includes serving the watches and `/metrics` |
| Memory | The largest resident set of any craft, and the sum with shared pages counted once (PSS), after the load and again after the check. A craft drops its map 20 s after the last read, so in a check that takes longer the second sum holds only some maps. Local craft are forked from one process: one started alone has about 10 MB more resident, and shares 24 MB less |
| Agreement | From the last `saved` until one round of `/v1/status` found all craft equal and right: an upper bound |
| Accuracy | One craft's answers for fresh vessels, held against the world's truth, as in `wakemap score` |

A miss counts as an infinite time, so more than 1% of misses leave no p99. Sensors and operators
keep a fixed schedule whatever the fleet does, each sensor at its own point in the second. The
harness's own lateness is printed, and is inside every latency but a save's.

Up to 0.8.0 a save included that lateness, and `--core-share` gave fixed turns on one core. It now charges processor time, with 20 ms of credit.
Both are kinder, so neither compares with earlier figures. Time older code only under this harness.

Up to 120,000 batches are made before the timed part, and summed for the check after it. Above 28 local craft a core (on Linux, with six
cores or more), the harness keeps a tenth of the cores, and each craft that is not queried is pinned
to one of the rest. Smaller fleets are left to the kernel.

With `--kill`, freshness, saves and queries are those of the craft that are never killed.

### Who counts the bytes

On Linux with `ip` and `nft`, as root or with unprivileged user namespaces, the benchmark moves
into a network namespace of its own. There nftables counts each craft's address once a second, after
fragmentation, and the craft's own `/metrics` are printed beside it as a cross-check. The machine's
firewall is not touched. Elsewhere the figure comes from `/metrics` alone, read every five seconds,
which blurs the edges of a short phase.
The line `counted by` says which.

### Sampling freshness

Every craft is watched, but only for the streams of a random sample of craft: all of them up to 173
craft, 100 of 300, and 30 of 1,000. That holds the harness to 30,000 updates a second. Saves,
refusals and counts cover every batch.

A sampled stream is watched from 0.4 s after its first receipt. So its first batch may be timed
late, but never early.

### The check

The oracle counts the batches and rows that sensors were told are saved. Within 30 s, every craft
must have:

- the same digest and version vector, holding every saved batch, with no two under one number;
- the oracle's counts. A batch left in doubt by a killed craft may count, whole, or not at all;
- the same patterns, which with `other` sum to the count of measurements;
- the same posteriors at 200 points across the patterns, within 1e-6.

From 500 craft, comparing the maps takes minutes, so the figures so far are printed before it.
`wakemap sim --fleet DIR --check` makes the same check after plain traffic.

## Craft on other machines

`wakemap init DIR --hosts A,B,...` writes a `DIR/running.json` with the craft's https addresses. Once
they run, `wakemap bench --fleet DIR` measures them. Nothing else may write to the fleet, and it
keeps the simulated traffic. Accuracy is scored only if the fleet was empty.

Radio load, CPU and memory then come from `/metrics`. All times are taken on the benchmark's own
clock, so the craft's clocks do not matter. Freshness therefore includes the way to the first craft
and back from the last, about one `ping`, and is an upper bound.

Give the benchmark a path to the craft that is not the radio link under test. A sensor's batches
take about 90 kbit/s as MessagePack, and the watch a few hundred bits a second for each sampled
craft. Where the path is shared, lower `--sample` and `--operators`.

## Rivals

`--rivals` needs the private network, `nats-server` and `pip install nats-py`.

| Rival | Design |
|---|---|
| `gossip` | Each craft pushes every new raw batch to four fixed peers, over TCP, bundled every 25 ms. The peers lie on four random rings, so every batch reaches every craft |
| `nats` | Each craft publishes raw batches to a cluster of three NATS servers, and subscribes to all others'. The brokers count towards CPU, but not towards radio load |

Each craft is a process that answers the same HTTP calls, so the sensors, the watches, the kernel's
counters and the check of counts are the same. The ratio is a rival's busiest craft over wakemap's,
in the busier direction of each, once warm.

The comparison favours the rivals. A row takes 12 bytes, and their craft do not learn, write to
disk, encrypt or answer queries.
