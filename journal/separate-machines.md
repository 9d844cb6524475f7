# On separate machines

One machine cannot show three things: that the deployment guide works, that `fsync` is where it must
be (`kill -9` keeps the page cache), and how gossip behaves on slow, lossy links. These runs used
Linux virtual machines (AMD EPYC, Debian 12, MTU 1500). Their network is a tunnel that runs on their
own cores, and their processors may differ by a factor of two, so timings are rough.
[The second round](#the-second-round-waves-on-stricter-links) corrects the first on slow links.
[The third](#the-third-round-a-quarter-off) has release 0.3.0's figures.

## The deployment guide

Commit `15de42e`, on five machines of one core: three craft, a fourth to add, and the administrator.
The guide's commands were run as written, but the archives were copied by HTTP. The machines do not
boot with systemd, so Debian's systemd ran as PID 1 of a namespace on each, with journald and empty
targets. `systemd-analyze verify` had no remark. Not tried: a reboot, a firewall (the craft listened
on TCP 7400 and UDP 7401 alone), Prometheus itself, and a browser.

| Step | Result |
|---|---|
| Wheels, offline install, `init`, the unit with its sandbox | Three craft answer over TLS |
| `sim --check`, live NMEA, `patterns`, `/metrics` | 8,401 measurements at each |
| `kill -9` under load | systemd restarts it; no batch is lost |
| An empty disk, with another craft down | It waits for that craft, says so, and answers once that is retired |
| `retire` in a fleet of three | Refused; it works after `add` |
| A retired craft starts again | It logs `retired` |
| A copy of the data folder, made under load, is restored | The count is still 8,401 |
| `move` to another machine, with its disk | The others follow, with no restart |
| `keys --new`, then `--drop-old` | Both keys get 200 at each craft; then the old one gets 401 |
| `add` from an old copy of the fleet's folder | Refused, but the message blames the key and not the copy |

One fault of the guide showed: for a lost disk it said to repeat the first installation without the
data folder, and three of those commands then printed errors. It now has its own commands. Those and the
first installation's were cut from the page and run again on `bd86d1f`, with no error.

## Power loss, and lost machines

Commit `da30bf7`: 48 craft, eight on each of six machines of two cores, over TLS. A seventh machine ran
`wakemap chaos --fleet DIR --world fields12`, which records sensors and roaming operators and judges
the record. A power loss killed a machine's programs without closing their connections, and dropped
every write to the data folders that had not been synced.

| Faults under load | Batches saved | Reads | Promises broken |
|---|---|---|---|
| Six power losses of a random machine, then five of all machines | 5,776 | 10,252 | None |
| A machine destroyed, and replaced 90 s later with eight empty disks; then another destroyed, and its craft retired | 6,971 | 12,860 | None |
| Five power losses of all machines in a row (40 craft), the last four during recovery | 1,738 | 2,525 | None |
| On `bd86d1f` (40 craft): three of a random machine, then three of all, two during recovery | 3,304 | 7,093 | None |
| Control: one power loss of all, with SQLite's `synchronous` set to `OFF` | 1,155 | 58,681 | Batches lost, numbers reused, counts wrong |

The first run's repeated cuts came on a timer, and eight craft on two cores take about 5 s to start,
so some fell before the craft had opened their disks. The third run therefore cut when two, six and
all eight craft of each machine had begun to serve, and a second after that. The control shows that
the test does depend on `fsync`. The craft with empty disks answered reads about 2 s after the last
of them had started.

## Slow, lossy links

300 craft at full load (`fields12`), 16 or 17 on each of 18 machines of three cores, about a third
busy. No operators, but for the benchmark's query of 10,000 points every ten seconds.

- Each craft's UDP port had an `htb` class of its own each way, with a queue of half a second.
- Delay and loss applied each way between all machines. Datagrams between craft of one machine went
  through a relay with the same delay and loss, so that no pair had a free link.
- Sensors and watches came from another machine, outside the shaping and the delay.
- A probe through the same path measured a round trip of 80 ms, and 572 ms under a flood.

Each row is one run of `wakemap bench --fleet DIR --operators 0`, with a round trip of 80 ms. The
warm phase is 60 s, and 120 s on `bd86d1f`.
No batch was refused, and every count was right at every craft.

| Commit | Link, kbit/s | Loss | Freshness p50, p99, s | Save p50, p99, ms | Busiest craft out, in, kbit/s | Freshness p99 before warm, s |
|---|---|---|---|---|---|---|
| `da30bf7` | 500 | 2% | 1.22, 1.58 | 92, 104 | 47, 46 | 10.8 (a new fleet's first 40 s) |
| `26243e3` | 500 | 2% | 1.22, 1.65 | 90, 100 | 54, 54 | 6.6 (the same) |
| `bd86d1f` | 500 | 2% | 1.22, 1.61 | 90, 100 | 52, 52 | 5.9 (the same) |
| `26243e3` | 100 | 2% | 1.22, 1.55 | 90, 109 | 49, 49 | 14.3 (20 s after traffic resumed) |
| `26243e3` | 500 | 15% | 3.34, 4.64 | 93, 698 | 107, 83 | 7.1 (the same) |

Once warm, delay and loss set the freshness, and the rate does not: 100 kbit/s is as good as 500.
(The second round shows that this came from the set-up.)
The start is the weak part, when 300 sensors begin in the same second.

**A partition of ten minutes** (`da30bf7`, 500 kbit/s, 2%). For 602 s, 167 craft lost the other 133,
while `wakemap sim --check` sent 180,000 batches. Both sides saved at the full rate again within
about 3 s, on 160 new streams. Every craft's version vector was polled once a second, and the load
went on through the heal. After 9 s every craft held all that any had held 3 s earlier, and after 10 s
the lag was as before the cut. At the end all 300 counted the same 204,000 batches.

**A full radio** (`bd86d1f`, 2% loss). The fleet needs about 50 kbit/s, so 100 never fills the link
once warm, and says little about collapse. One run of 310 s therefore filled it in three ways. *Lag*
is how old the last poll is whose newest versions a craft holds entirely; it is 1 to 2 s when all is well.

| Event | Saves | Lag of the worst craft |
|---|---|---|
| Traffic starts, at 100 kbit/s | Full rate | Up to 15 s; normal after 20 s |
| A partition of 60 s heals, at 100 kbit/s | Full rate, but for a dip at the cut | Normal 55 to 60 s after the heal |
| 40 kbit/s for 60 s, then 100 | 96% of the full rate or more, in any 5 s | Grows steadily to 46 s; normal within 20 s of the link's return |

All 93,000 batches were saved and counted, and nothing collapsed. Two weaknesses showed. A heal at
100 kbit/s under load takes twice the 30 s that is the target at 500; a heal with the inputs stopped
was not tried at that rate. And while its radio is full, a craft may list nearly the whole fleet as
unreachable (298 of 299), although it saves and its links work.

## 1,000 craft

Commit `79f5e36`, on 39 machines with 132 cores in all, 7.6 craft to a core, with no shaping. The median
machine was half busy, and the busiest 85%. From another machine of eight cores, one run of
`wakemap bench --fleet DIR --seconds 180 --warm-up 60`, with 20 operators and TLS. All craft answered
within about 20 s of their start.

| Once warm | Measured | Target |
|---|---|---|
| Load | 200,000 measurements a second, none refused | |
| Radio, busiest craft | 106 kbit/s out, 103 in | 800 |
| Freshness | p50 1.47 s, p99 1.69 s | 2 s |
| Save | p50 16 ms, p99 40 ms | 50 ms |
| Point query and pattern list | **Missed.** p50 213 ms and p99 371 ms without the queue; with it, 9.9 s, and a tenth were never answered | 200 ms |
| CPU | **Missed.** 57 cores | 28 |
| Largest resident set | **Missed.** 197 MB | 160 MB |
| 10,000 points, with a fuse | p50 2.0 s | |

All craft had the same digest within 7.3 s of the last batch, and the same map, with exactly 180,000
batches and 36,000,000 measurements. The map had the 12 true patterns, with an adjusted Rand index of
0.981 and an RMSE of 0.111 m/s. In the first minute freshness had a p99 of 6.3 s, the worst ten seconds
took 530 kbit/s, and 8 batches were refused at first, all in the first 3 s.

An operator asks every 200 ms, and an answer takes longer than that, so the queue grows until the
benchmark gives up, and that craft uses a whole core. The 20 operators' craft thus explain about a
third of the CPU. Under `py-spy`, `join` was 84% of `fuse`: scoring the links between pieces 44%, and
merging 28%. That is the next bottleneck.

## The second round: waves, on stricter links

Seven machines of eight cores held the craft, each started by its own `wakemap node`, with TLS. An
eighth ran the benchmark. `531ca84` differs from `b48edfe` in one thing: a craft whose ticks run late
pulls less often. Seeds from 600 up were not used in tuning. Every run passed the check of every count.

### The links

Each machine's craft ran in a network namespace whose only way out was a small relay. It gave each
craft a rate each way, with a queue of half a second and **no burst**, then 40 ms and the loss. Craft
of one machine went through it too; sensors and watches passed it unshaped. A probe with small
datagrams measured 83 ms on one machine and 85 ms between two, and 641 ms under a flood. In the
first trial, one relay's log showed 2% lost, and no datagram over 5 ms late once warm.

300 craft, `--operators 0`, a new fleet for each run. Radio is the busiest craft and direction.

| Commit, seed | Link, kbit/s | Loss | Warm, s | Freshness p50, p99, s | p99 before warm, s | Save p50, p99, ms | Radio, kbit/s | Cores |
|---|---|---|---|---|---|---|---|---|
| `b48edfe`, 600 | 500 | 2% | 40 to 160 | 1.44, **2.001** | 8.3 | 101, 120 | 52.1 | 8.2 |
| `b48edfe`, 601 | 100 | 2% | 90 to 150 | 5.07, 7.27 | 41 | 187, 458 | 63.1 | 7.7 |
| `b48edfe`, 602 | 500 | 15% | 40 to 100 | 3.67, 4.94 | 15 | 105, 823 | 70.0 | 7.4 |
| Trial: `1c9e40e`, 11 | 500 | 2% | 40 to 100 | 1.49, 1.97 | 7.3 | 100, 123 | 56.3 | 7.7 |
| Control: `411d302`, 11 | 500 | 2% | 40 to 100 | 1.53, 2.11 | 7.8 | 105, 133 | 59.7 | 10.4 |
| Trial: `1c9e40e`, 13 | 100 | 2% | 60 to 90 | 5.12, 6.67 | 40 | 191, 448 | 56.9 | 8.0 |
| Control: `411d302`, 13 | 100 | 2% | 60 to 90 | 5.25, 11.5 | 46 | 221, 559 | 71.2 | 10.2 |
| Trial: `1c9e40e`, 13, that fleet again | 500 | 15% | 20 to 50 | 3.31, 4.55 | 8.2 | 103, 815 | 63.7 | 7.7 |

One batch was refused at first, in the trial at 100 kbit/s; all were saved.

The first trial looked like a fault of the new gossip: 1.97 s, where the first round had 1.61. It was
not. The controls, with gossip from before the waves, are slower still, so the set-up changed the
figure. The likely cause is that `htb` lets a short burst through at once, while the relay charges
every datagram its time on the air: 22 ms at each end for 1,400 bytes at 500 kbit/s, and 112 ms at
100. The first round's saves fit that, at 90 ms on both links, but its set-up was not run again to
prove it. A radio has no burst, so **the first round's "100 kbit/s is as good as 500" was wrong**, and
its 1.61 s too kind. At 500 kbit/s the target of 2 s has no margin: one run met it, and one missed by 1 ms.

**A partition of ten minutes** (`531ca84`, seed 606, 500 kbit/s, 2%). For 601 s, 172 craft lost the other
128, under `wakemap sim --check`, whose load went on through the heal. Saves were at the full rate again
3 s after the cut, on 199 new streams. Polled once a second, every craft held all from before the heal
11 s after it, and after 13 s the lag was as before the cut. All 300 counted the same 199,500 batches.

### 1,000 craft on 56 cores

No shaping, 20 operators, 18 craft to a core where the first round had 7.6. Once warm the machines
were 33 to 82% busy, with the network's tunnel, which is not counted as the craft's.
Times are p50 and p99, in ms. The ramp is
`--ramp 60 --warm-up 90 --seconds 150`, and the others `--seconds 180 --warm-up 60`.

| Once warm | `b48edfe`, 603 | `b48edfe`, 604 | `531ca84`, 605, ramp | `531ca84`, 608 |
|---|---|---|---|---|
| Radio, busiest craft, kbit/s | 105 | 101 | 107 | 105 |
| Freshness | 1,404, 1,839 | 1,405, 1,836 | 1,412, 1,854 | 1,465, 1,886 |
| Save | 15.8, 50.2 | 16.9, 68.2 | 16.5, 58.7 | 17.7, 74.7 |
| Point query | 61, 217 | 64, 512 | 69, 363 | 71, 490 |
| Pattern list | 53, 203 | 57, 492 | 62, 337 | 62, 488 |
| Both, unqueued | 56, 195 | 59, 265 | 64, 247 | 65, 273 |
| 10,000 points | 997, 1,250 | 837, 1,282 | 1,014, 1,078 | 1,109, 1,382 |
| Cores | 26.4 | 27.3 | 27.4 | 29.3 |
| Largest craft, MB | 161 | 160 | 157 | 159 |
| RMSE, m/s | 0.121 | 0.088 | 0.207 | 0.111 |
| Before warm: batches refused at first | 1,170, until 18 s | 1,167, until 21 s | 0 | 803, until 19 s |
| Before warm: p99 of freshness, and of saves | Miss, 4,951 | Miss, 4,400 | 3,207, 176 | Miss, 3,200 |
| Before warm: radio, worst 10 s, kbit/s | 627 | 700 | 179 | 498 |

Every warm query was answered, where the first round lost a tenth, and the CPU is about half. The
tails seem to follow the machines: in run 604 the host took up to a tenth of two machines' time (`steal`), and
the queries' p99 more than doubled. When all sensors start in one second, most machines are full for
about 20 s. Part of that is the benchmark's: it opens its 1,000 watches anew, with TLS, as sampled
streams appear. That share was not measured. With the slower pulls of `531ca84` a third fewer batches were
refused, in one run; with a ramp, none.

**The benchmark was wrong at this size.** The first trial (`1c9e40e`, seed 12, 50 to 90 s) printed 12.9
cores and a median radio load of 0, while `vmstat` showed the machines half to four fifths busy. It
opened 1,000 TLS connections for `/metrics` at once; they passed their timeout together and were tried
again together, 3,620 times. `b48edfe` opens 32 at a time. With that, a second trial (45 to 75 s) read
30.3 cores. The two trials were worse than the runs above, perhaps as they were less warm: p99 of saves
104 and 99 ms, of point queries 672 and 844 ms, and 1,746 and 2,293 batches refused at first.

### Power loss

The ledger's commit path had changed, so the test was made again: `531ca84`, 56 craft, eight on each
machine, `wakemap chaos --fleet DIR --world fields12 --seed 607 --seconds 95`. Four power losses of a
random machine were followed by four of all, one of them 2 s after a restart. Every craft had begun to
serve before each cut. No promise was broken in 5,814 saved batches and 9,487 reads.

Not run in this round: the control without `fsync`, destroyed machines, a heal at 100 kbit/s, the
deployment guide, and the three slow-link benchmarks on `531ca84`.

## The third round: a quarter off

The first fault run used `1f729ea`. All else used `94c1601` with the one change of `e22080c`, unless it says otherwise.
Wheels were built and installed offline as the guide says. Craft ran without systemd, several to a machine, with TLS.

### Power loss and destroyed machines

48 craft, six on each of eight machines of two cores, under `wakemap chaos --fleet DIR --world fields12`
from a ninth. Once the load ran, twelve craft were always off: every 8 s one was killed and another
started, so each was off for 96 s. Their sensors kept trying. The faults came on top of that.

| Seed | Faults under load | Batches saved | Reads | Result |
|---|---|---|---|---|
| 702 | Power loss of one machine, of three within a second, and twice of all, 9 s apart. A machine destroyed, and replaced with six empty disks. While those caught up, another destroyed and its craft retired. Power loss of all again. Then the quarter returned | 14,671 | 27,949 | No promise broken. Identical 7.1 s after the last save |
| 704 | Two power losses of all. Judged with the quarter still off (`--lost 12`) | 2,758 | 59,078 | No promise broken. The 36 were identical after 7.0 s |
| 701 | Much as 702, but the last power loss came with the quarter back, and cut off a `retire` | 17,712 | 143,613 | `convergence` and `progress` broken, as below. No rule of safety |
| 706 | Control: one power loss of all, with SQLite's `synchronous` set to `OFF` | 2,668 | 71,295 | `never lost`, `saved once`, `exact counts`, `own batches` and `convergence` broken |

In runs 701 and 702 the final count equalled the saved rows exactly: 3,233,478 and 2,676,583. In 704 it had
one batch more, whose call was still in doubt. The surviving machines' logs of 701 and 702 had no error; the others were not read.

**Run 701 failed by its schedule.** The six craft of the destroyed machine were retired one by one, 5 s
each, and the power went during the sixth. The command said that no craft had taken the roster, and that
`wakemap keys` sends it again, which later worked. But the load had ended by then, so the checker awaited
a craft that no longer existed. One batch also stayed `pending`: its craft had restarted, and the record
shows that the missing craft was one of its keepers. [The promise](../docs/promises.md#progress) allows that wait.
Run 702 retired all six in one command, and left time for it. The guide now says both things.
It is the narrower run, though: it cut no power during a `retire`, or with the quarter back. And 701 was not judged again
after the last retirement, so neither run shows that its craft agreed, or that its `pending` batch then ended.

In the control, the harness also printed a traceback for each batch after a reused number. Its verdict was right.

**Placement.** A feed's name holds the keepers of the term that it was opened in, so the record shows those terms,
though none that began under an open feed. Neighbouring craft shared a machine, and all started together. In runs 701, 702 and 704, every such term that saved in the first
15 s had its origin and three keepers on four machines (147 terms). Of 469 later terms, five had one keeper
on the origin's machine, and none had the two that would make a quorum there.

### A ledger that was never synced

Reading the store for this test showed that a boot synced SQLite's log and the folder, but not the
database file. The earlier rounds never met that. The recipe: unpack the first disk as the guide says, start
three craft on three machines, save nine batches, and cut the power within 20 s.

| Commit | `ledger.db` after the cut, on all three machines | Batches |
|---|---|---|
| `1f729ea` | Empty, beside a log of 200 kB, which SQLite then drops | All nine, but only since two craft had just written a checkpoint |
| With `e22080c` | Whole | All nine |

A restored backup had the same window. The craft now syncs the file before it opens it. The guide also
ends its installation with `sync`, for the bundle and the unit.

### 1,000 craft, with no ramp

Sixteen machines of eight cores, 7.9 craft to a core, with no shaping. In the first run they were 31 to 83% busy. A
seventeenth ran `wakemap bench --fleet DIR --seconds 120 --warm-up 60`, with 20 operators, on a new
fleet each time. The craft started together, and all sensors in one second, less than a minute later.
Times are p50 and p99, in ms.

| | Seed 703 | Seed 705 | The second round, on 56 cores |
|---|---|---|---|
| **Freshness in the second minute** (target: p99 of 2,000) | 1,500, **1,750** | 1,486, **1,750** | p99 1,836 to 1,886 |
| Radio, busiest craft, kbit/s | 64.7 | 66.3 | 101 to 107 |
| Save | 26, 101 | 26, 60 | p99 50 to 75 |
| Point query and pattern list, unqueued | **439, 1,363** | **395, 737** | 56 to 65, 195 to 273 |
| Queries never answered, at five a second | **57%** | **48%** | None |
| 10,000 points, p50 | 2,025 | 2,600 | 837 to 1,109 |
| Cores | **61.9** | **63.0** | 26 to 29 |
| Largest craft, MB | **374** | **345** | 157 to 161 |
| First minute: p99 of freshness | 8,969 | 7,755 | Miss, without a ramp |
| First minute: batches refused at first | 9 | 7 | 803 to 1,170, without a ramp |
| First minute: radio, worst 10 s, kbit/s | 488 | 482 | 498 to 700, without a ramp |
| All agree on the right counts, s after the load | 24.2 | 21.1 | |

The first run passed the whole check, with 12 of 12 fields and an RMSE of 0.107 m/s. The second was
ended before its maps were compared, and one of its craft was profiled for 15 s of the second minute.
The second round had under half the cores, so the better start is not the code's alone.

Freshness meets its target, on 40% less radio. **Queries at this size are much worse than 0.2.0's.** An
answer takes twice the 200 ms between an operator's queries, so the queue grows, and each of the 20 craft
with an operator uses a whole core. Under `py-spy`, `fuse` was four fifths of such a craft's work on
its map; `grouping.group` was 63%, and `join.links` within it 37%. That is the next bottleneck. By subtraction, the other
craft took about 43 ms of CPU a second, and held about 126 MB.

Not run in this round: systemd, slow links, partitions, and radios.

## The fourth round: late machines, and a power cut during `retire`

At `d1009a1`, from a wheel. 36 craft ran six to a machine, with TLS and packets of 1,500 bytes. A client on a
further machine offered each craft two batches a second, and recorded every reply. It was one run, in this order.

| Step, with a quarter of the craft off | Result |
|---|---|
| One machine boots; the next 60 s later | Nothing was saved in that minute. Each refusal named the cause |
| The first is destroyed, some 15 s after the others boot | Its craft had saved 125 batches. All 22 running craft counted them |
| It is replaced, with empty disks, and the quarter starts | All 36 answered, and counted all 7,076 saved batches |
| Another quarter goes off, and a second machine is destroyed. Its craft and six busy ones are retired in one command. The power of all, and of the administrator, is cut before the roster is signed | Nobody was retired, and the fleet went on |
| The command again, with the power cut about 0.5 s after the signing | The 18 running craft lacked 3 of 12,022 saved batches, which craft that were off held |
| The quarter returns | All 24 were identical, and counted all 12,984 saved batches, and 9 of the 34 that were left in doubt |

The second cut was meant to fall between the signing and the delivery of the roster, but the command had just
ended. The client compared counts and places, not the rows' weights.

### 1,000 craft in 0.4.0

At `d9be34a`, on sixteen machines of eight cores, with the harness on a seventeenth and 20 operators. Each fleet was
new, and its sensors all started 45 to 50 s after its craft. Times are p50 and p99, in ms. 0.3.0 was not rerun beside it.

| | Seed 9611, 30 streams watched | Seed 9612, `--sample 1` |
|---|---|---|
| Freshness in the second minute | 1,521, 1,728 | 1,592, **5,107** |
| As read | 3,259, 5,904 | 2,823, 3,869 |
| Busiest craft, kbit/s | 65.5 | **298** |
| Save | 39, 175 | 38, 565 |
| Queries, unqueued | 268, 1,146 | 36, 814 |
| Never answered, at five a second | **41%** | **4.5%** |
| 10,000 points, p50 | 2,026 | 1,616 |
| Cores; largest craft, MB | 68.7; 374 | 64.6; 364 |
| The start: worst 10 s, kbit/s | 605 | **3,738** |
| The last refusal, s | 11 | **108** |
| All agree on the right counts, s after the load | 11.8 | 13.0 |

Both passed the whole check, with 12 of 12 fields. A query is a third quicker than in 0.3.0's runs, but still slower than
the 200 ms between two, so the queue grows. A narrow watch nearly mends that.

The second start was far worse than any of 0.3.0's. The watch cannot explain it, and it has not been reproduced. Two causes were tried:

- **Wholes that breed wholes.** A craft that gets a summary whole, or boots from its checkpoint, has no steps to pass on. In
  `benchmarks/radio_model.py`, with every log emptied and the pulls stopped for up to 8 s, each craft took 1.0 to 1.4 wholes of every
  stream, at whatever rate its link allowed. At 120 craft and 100 kbit/s it was still ten batches behind after 40 s, and with the logs left
  it caught up in 10. A thousand new streams in a fleet that is short of CPU begin likewise, so this fits the peak. It ends by itself, and was left.
- **Settling under overload.** Sixty real craft on one core refused batches for as long as the load lasted, but settlings were under a
  tenth of their gossip, and its worst 10 s were 82 kbit/s. So that is no cause at this size.

Two needless transfers were removed on the way: a whole in a resignation that a later term had passed, and an absorbed stream offered
to a link that had dropped it. Refusing for 3 s at most, not 10, would prevent those settlings ("Let an overloaded craft save a batch
before its stream settles"). With all three that peak was 74 kbit/s, in one run. The last was taken back: it lets more load into a starved
fleet, and was not measured in one.

## The fifth round: a power cut at each step of `retire`

20 craft ran four to a machine, on five machines of two cores, with TLS and packets of 1,500 bytes. A sixth ran
`wakemap chaos --fleet DIR --world fields12`, which also checks the rows' weights. One craft of each machine was always off,
until the faults were over. A wrapper held `retire` at a chosen step, and then the power of all five went, and with it
the administrator's. Each command retired ten craft. Each row is one run, on a new fleet.

| Seed | Faults under load | Batches saved | Reads | Result |
|---|---|---|---|---|
| 9301, before [the mend](interrupted-retirement.md) | Cut between signing and delivering. The command again, 20 s after the boot | 1,521 | 47,726 | **`exact statistics` and `convergence` broken** |
| 9305 | The same | 1,097 | 8,405 | Kept |
| 9304 | Cut just after the command. It was meant to be as 9305, but the wrapper missed | 1,283 | 11,766 | Kept |
| 9306 | Cut between the hand-over and the signing. The command again, and a cut when one craft had been told | 988 | 8,136 | Kept |
| 9302 | One machine boots a minute before the others, and is destroyed some 12 s after they start. Judged without it, and with the quarter still off | 1,282 | 13,939 | Kept |
| 9303 | Machines boot 15 s apart. Each of the five in turn is destroyed, and replaced with empty disks. The quarter changes each time | 10,606 | 48,929 | Kept |
| 9307 | Machines boot 15 s apart, and the first is destroyed. Its craft and six busy ones are retired, with a cut between signing and delivering. Then `wakemap keys` | 3,470 | 19,514 | Kept |
| 9308 | As 9307, but five running craft and one that was off are retired with the lost four, and all boot after the cut. Then three more cuts, the last 7 s after a boot | 4,005 | 16,234 | Kept |

Run 9308 was at "Send events at once again while reads keep up", and so had the journal of four files. Run 9307 was at "Date a discard that a craft reads in its bundle"; the others that kept had the mend of the hand-over on older code. Only 9308 had
the cards for a craft that missed the hand-over. Not run: radios, and systemd.

### 1,000 craft, with events that wait

At `6f01891`, on the same layout, but with an MTU of 60,000 and 30 streams watched in both runs. [Events now wait](waiting-events.md) at the asked craft.

| | Seed 9811 | Seed 9812 |
|---|---|---|
| Freshness in the second minute, by events | 2,108, 2,475 | 2,099, 2,429 |
| As read | 2,525, 2,940 | 2,544, 2,982 |
| Busiest craft, kbit/s | 63.9 | 64.8 |
| Save | 34, 69 | 34, 71 |
| A point | **42, 527** | **70, 618** |
| Queries, unqueued | 28, 501 | 31, 561 |
| Never answered, of 6,000 | 0 | 0 |
| 10,000 points, p50 | 2,393 | 2,115 |
| Cores; largest craft, MB | 56.6; 352 | 57.3; 352 |
| The start: worst 10 s, kbit/s; the last refusal, s | 528; 8.7 | 530; 7.7 |
| All agree on the right counts, s after the load | 11.4 | 11.9 |

The aims for a point were 30 and 500. Each second one fuse of about 0.4 s holds up two reads of five. The bad start did not come again, which two runs cannot
show to be mended.
