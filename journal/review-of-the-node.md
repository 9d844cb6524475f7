# Reviewing the node and the fleet's commands

**Method.** `node/`, `admin/` and the launcher were read against aiohttp 3.14's server source and the
behaviour of SQLite and Linux, then called with plain HTTP. Eleven of the new tests were run against
the earlier code, and failed there. Timings are from three cores of a crowded machine: compare them
only with each other.

## A paused craft that never came back

Craft that were paused for 600 s had been found dead, with nothing in their logs. The length of the
pause was a false lead: two of three craft paused for 600 s saved again within 0.3 s. What reproduces
it, at any length, is the exit of the shell that started the fleet. That orphans the process group,
and the kernel sends a stopped member SIGHUP (`si_code` was `SI_KERNEL`), which ended a craft
silently. We expected the whole group to get it; on this kernel only the stopped process did. The
first sighting recorded no exit status, so this fits it but cannot be proved to be it.

A craft now logs SIGHUP and goes on. `up` says by which signal or status a craft ended, and no longer
overrides `nohup`. A session for each craft would also have worked, but then killing `up`'s process
group would leave the craft running.

## Durability

| Found by reading | Now |
|---|---|
| A craft killed between SQLite's write and its fsync reads that commit back from the page cache, and a keeper acknowledges what it holds. A power cut could then leave fewer than three copies | The log and the folder are synced at boot |
| A new data folder was not synced into its parent | It is |
| A damaged ledger lost its log before it was set aside. A crash in between could leave an old ledger that looked intact | It is set aside first |
| `ON CONFLICT` without a column needs a newer SQLite than the rest does, and a syntax error counts as damage | The column is named |
| An unexpected error ended the checkpoint task unseen, and with it the sweep of idle links | It ends the craft, like any other fault |

The first has a test of the sync, not of a real power cut. Retrying a commit after a failed fsync was
left as it is: the retry writes the same frames of the log again, so it does not rely on pages that
the kernel has marked clean.

## Callers

aiohttp bounds one header and one body, but not their sum, nor connections. With headers long enough
for a token, one caller without a key could hold 128 MiB, and a vanished one stayed for an hour or
more. `node/server.py` now bounds all of these; [the limits](details/replication.md#limits) are in
the docs.

| When full | Why, or why not |
|---|---|
| Refuse new connections | One leaking client locks every sensor out |
| A short keep-alive | Plain HTTP clients fail on a connection that was closed while idle |
| **Break the oldest, or the one holding most** | A broken call means `pending`, which every sensor handles |

Smaller faults: 64 slow readers of long replies made every map read 429; a broken gzip body was not
called `invalid`; any change of the roster ended all watches; `/v1/patterns` lacked the `measurements`
that its counts sum to; and a token of 121,000 streams (1.33 MB) exceeded the header limit.

## Many points

Long replies were solved in runs of 1,000 points in the order asked. Scattered points then solve
nearly every tile in every run. For 10,000 random points, 300 craft and 12 fields (median of five):

| Option | CPU as JSON, ms | As MessagePack | Peak allocation, MB |
|---|---|---|---|
| Runs of 1,000 in the order asked | 1,368 | 1,143 | 11 |
| All at once | 379 | 291 | 27 |
| **Strips of 2,000 by `y`, then listed in order** | 442 | 352 | 18 |

The solved columns, 12 MB, are held until the reader has taken the reply. So only one caller at a
time gets this path, and others get the runs of 1,000.

Fusing does not hold up saves. With the same map, a thread that wakes every millisecond was at most
2 ms late during a cold fuse, 8 ms during warm ones and 10 ms while flow lines were drawn. Encoding
holds the interpreter longest: up to 23 ms in parts of 1,000 points and 11 ms in parts of 500, which
is now the size.

## Links

Nonces, replay, reflection and rekeying held up to reading. Two things did not:

- The budget of handshakes dropped its fraction at each refusal. Above 200 evenly spaced attempts a
  second it never reached one again, so a surge stopped all handshakes for as long as it lasted.
- Debian resolves a machine's own name to 127.0.1.1, which a craft would put on its card. It now
  takes the address of its route to a seed.

Left as they are, and stated in the docs: datagrams are sent to an address, not to an identity; and
junk draws greetings, up to about 360 kbit/s. Answering junk with a knock would end the second, but
add half a round trip to every restart.

## The fleet's folder

| Found | Now |
|---|---|
| Two `add` at once gave two craft one identity | The folder is locked |
| `keys --new operator --drop-old operator`, interrupted before a craft heard, lost the only key that the fleet accepted | The keys dropped last are kept, and tried last |
| An interrupted change left bundles with an older roster than `fleet.json`, whose new key `up` then used | Every command first finishes the last one's files |
| An old `fleet.json` was accepted while the fleet was down | The bundles beside it give it away. A wholly old copy still cannot be told |
| `init` overwrote a bundle whose `fleet.json` had been moved to safety, and could not be repeated after an interrupt | It writes over nothing, and cleans up |
| `up` deleted the list of hosts, after which `retire` told nobody | It puts the list back, and a change that reaches no craft says so |
| After `kill -9`, the old `running.json` was there while a new `up` started | It is removed first, or `up` says that a craft still runs |
| A signal inside `Popen` left that craft running | Craft are started from a thread, which gets no Python signal handlers |

## Reads

No race was found. A read takes its snapshot in the same step of the event loop that admits it, and
the fusing thread only ever swaps that for a newer one. Watch events come from the same tables.
