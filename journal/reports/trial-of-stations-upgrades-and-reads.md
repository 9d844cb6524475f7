# A trial of stations, upgrades and reads

A model that had written none of the code tried these designs on real craft, from the manual: [stations](../shore-stations.md), [backups and installing](../backups-and-installing.md), [rolling upgrades](../rolling-upgrades.md),
[operators' keys](../a-key-for-each-operator.md), [the refusal after a restore](../a-doubtful-discard-is-refused.md), [reads from a cut](../reads-from-a-cut.md), and the feeder's guards against clones and replays.
It began at 181448a7 and took 40 minutes, on three cores of a machine that other work kept full. So no time here is a benchmark. Each figure is one run unless it says otherwise.

No saved batch was lost, and no read failed a check. The feeder counted rows twice in two ways, and both are mended. So are two faults of the refusal, which an independent reading had found.

Each machine was a network namespace with its own address, and each card a folder that `wakemap install --root` had filled. A script ran the units' own command lines, as root.
Real systemd, the user `wakemap` and radios were not tried. Sensors were plain HTTP clients, which sent ten rows about twice a second and repeated each call until it was saved.

## A fleet's life

Five craft and a station ran for 160 s. After each step, every running member had to give the exact count, and all of one release the same digest.

| Step | Rows sent, and counted by all | Remarks |
|---|---|---|
| Back up a craft and the station under load, kill both, and restore one in place and one on a new card | 1,380 | A backup took under a second. Both answered 2 s after their start |
| Replace a craft that has lost its card, while another is off | 2,730 | The new one answered after 2 s, and saved the old one's call in doubt |
| Give an operator a key, name a pattern at the station, and revoke the key | Not counted again | Three seconds later all six refused the key, and kept the name |
| Upgrade three of the six under load | 3,760 | There were two digests, as the manual says. `upgrade` refused while one craft was left, and named it |
| Upgrade the rest, and raise the format while one is off | 5,190 | The longest save took 2.3 s, at a craft that was restarting |
| Restore a backup from before the upgrade | 5,280 | |
| Add a craft after the upgrade | 5,370 | |

The later release was that of `tests/later_release.py`. It changes every message, and no stored format.

## Bad input

We gave 55 wrong or doubtful command lines to `keys`, `rename`, `upgrade`, `backup`, `restore`, `install`, `replace`, `add`, `discard`, `feed` and `init`, and compared the files before and after each.
Of those, 53 were refused with their cause. The other two are harmless: adding an operator twice, and adding and revoking one in the same command.

A refusal changed nothing that matters. The administrator's commands write `java.p12` anew even when they refuse, and a refused `install --backup` left empty `etc/` and `var/lib/` on the card.

## Restores and discards

Four craft and a station ran these.

| Case | Result |
|---|---|
| A first start, a lost disk, a new machine while one craft is off, and two new machines at once | All saved within seconds, with no command |
| The whole fleet is restored on new machines, from backups and bundles that are older than a discard | Every call was refused with its cause, also after a restart. After `wakemap keys`, the 710 bad rows were in `other`, and the 550 good ones on the map |
| Only the station has a backup, and every machine is new | After `keys`, all 2,130 rows were counted, and each pattern had exactly its own |
| A new card with one neighbour, once that was mended | It saved 4 s after its start |
| Marked images of all machines from before a discard, once that was mended | They refused until `keys`. The 350 bad rows were in `other`, and the 350 good ones on the map |
| The same without the mark | The 270 rows that were saved before `keys` were taken too. That is the stated limit, and `keys` now says so |

[The journal](../a-doubtful-discard-is-refused.md#two-faults-of-the-first-form) has the two mends. With them, 100 fresh seeds of the simulation with plain sensors passed (223910 to 224009).

While a craft refused, only its sensors heard why. Its log now says so too. `wakemap status` and `/healthz` still do not.

## Reads

Five craft and a station had a week of the guide's estuary, and five sensors whose lanes moved every 15 s. Every few seconds, one or two members were killed, paused or cut off for 1 to 7 s.
One reader stayed at each member without a token. Three roamed with tokens, and one of those added the newest batch's. They asked for the status, the fleet, patterns, velocities and flow lines.

| Code | Faults | Batches | Reads answered | With a token | Checked for own batches | Wrong | Agreement after the last fault, s |
|---|---|---|---|---|---|---|---|
| Before the cut's trail was bounded | 28 | 1,542 | 4,401 | 1,140 | 3,647 | 0 | 1.6, 4.7, 3.3 |
| d7fa7f55 | 38 | 1,516 | 4,710 | 1,319 | 3,889 | 0 | 1.6, 10.1, 11.0 |

Each answer had to include its craft's last saved batch, go back behind neither its token nor its member's earlier answers, and have the exact count for its version.
Equal digests had to give equal patterns, which was checked 246 times across members. The readers went on asking while the fleet agreed. Streams of events were not checked.
Of `/v1/fleet`, velocities and flow lines, only the version was checked. So the trial missed a fault that a test of the map page found meanwhile: `/v1/fleet` could describe the craft as they were before its token.

## Clones and replays

A feeder had 50 rows waiting while its craft was off, and its folder was then copied to another machine.

| Case | Result |
|---|---|
| The original sends first, or both run as the craft returns | The rows counted once, and the clone set its copy aside |
| The original is paused, and the clone has the same address for the craft | They counted once, and the original set its copy aside |
| The same, but the clone knows the craft by another address | **40 of the 50 counted twice,** in both runs |
| A file of 100 rows is replayed by UDP to a running feeder, fast and then in step | None counted again |
| It is replayed in step to a new feeder | **The last 5 counted twice** |
| A log that was never fed is replayed | All counted once |

A backlog keeps its claims under the addresses that its feeder was given. A clone with another address found no claim to make, so the original saw no sign that the rows had gone out.
An heir now makes a claim of an earlier address if some craft can answer for it. The rows then counted once in both runs, and `feeder/test_other_addresses.py` pins that.
Our first mend made such a claim even if its craft was off. That held a moved backlog up for ten seconds, which an older test caught.

In the replay, the reader had moved a repeated time tag on by the arrival, so the last rows lay a second past the file's end. Since that was mended, none counts again.

We also took a silent feeder for a hung one, twice. It had died of SIGHUP, because the shell that launched it ended while it was paused.

## The manual

We traced a batch and a read through the code from [the architecture page](../../docs/architecture.md), and mended these.

- A summary spreads before the last write to disk and the answer `saved`. The page had it after both.
- The checks of a batch and of a key were ascribed to the wrong files, and the step that applies a discard was missing.
- A craft that is catching up answers 503 at once. Only a token waits for two seconds.
- The cut and stations were missing, and the glossary's digest lacked the release.

`wakemap settle` did not wait for stations, though the manual says to settle before a station's backup. That is mended too.

Two things remain awkward. *Piece* and *ledger* each have two meanings, which the manual now points out. And `wakemap replace` says nothing for the ten seconds in which it awaits a dead card's hand-over.
