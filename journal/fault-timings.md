# Timings under faults, in releases 0.1.0 and 0.2.0

These runs came before [terms](terms.md), when a stream's keepers were fixed.

Each figure is the worst craft's, by the record. They are upper bounds: they include the wait for a
sensor's next batch (up to 1 s) or retry, and for the next poll.

`wakemap chaos tour --craft 300 --world fields`, two runs on 22 cores of a 32-core AMD EPYC virtual
machine, with load averages of 19 to 45:

| Timing | Target | Measured |
|---|---|---|
| Both sides of a partition save fresh batches | 3 s | 2.2 s |
| Longest save at any other craft, in the 4 s after one dies | 0.5 s | 0.01 to 0.06 s |
| A restarted craft saves, one alone or 30 at once | 3 s | 1.4 to 1.5 s |
| A restarted craft answers | 3 s | 2.2 s |
| A craft with an old disk answers | None | 2.7 to 2.8 s |
| After a 9 s partition, every craft has all that was saved in it, under load | 5 s | 1.6 to 2.1 s |
| All craft are identical once inputs stop | 5 s | 1.0 to 1.1 s |

These depend on free processors. On 16 cores shared with other work, saving after a cut took up to
5.4 s. When all 300 start at once on this one machine, the last answered after 10 s on 22 cores, and
after up to 18 s on 16.

`wakemap chaos long-partition --craft 300 --world fields --seconds S`, one run each, on a machine
that was busy with other work:

| | 100 s | 600 s (185,072 batches; release 0.1.0) |
|---|---|---|
| After the heal, every craft has all that was saved | 1.3 s | 2.1 s |
| All craft are identical, once inputs stop too | 3.6 s | 3.2 s |
| Bytes that crossed until then, in all | 16 MB | 27 MB |

A stream crosses as steps or as one summary, whichever is smaller. So the bytes follow the size of
the summaries, which is bounded, and not the number of batches.

`wakemap chaos restarts --craft 30 --restarts 1002`, one run of release 0.1.0, three craft down at a time:

| | After 1,002 restarts | Growth over the last 501 |
|---|---|---|
| Memory of a craft that stayed up | 96.1 MB | 0.6% |
| Largest data folder | 1.11 MB | 1.6% |
| Streams in the version vector | 37 | One stream |

The machine was saturated by other work, and the slowest restart saved after 3.4 s and answered after
3.5 s, over the target. A craft's streams share no keeper where possible, so three craft down at a
time cost each craft at most three streams. In simulation, with outages of 1 to 2 s, there were 65
streams after 1,002 restarts and 72 to 74 after 3,000 (two seeds).

Over twenty times the usual run (`wakemap sim --fast --seconds 6000`, 30 craft, `fields12`, release 0.1.0):

| Seconds of traffic | 300 | 1,500 | 3,000 | 6,000 |
|---|---|---|---|---|
| Largest craft, MB | 81.1 | 86.8 | 88.5 | 89.5 |
| Largest data folder, MB | 1.11 | 1.13 | 1.13 | 1.13 |
| Streams | 30 | 30 | 30 | 30 |

At ten times the load (`wakemap chaos overload --world fields`), 300 craft refused nothing on 16
cores, and memory grew by 2.4% in the second half. With 48 sensors flooding one craft, it refused
3,896 calls, and none once they had stopped. Sensors queue what a craft cannot take, so where
processors are short, refusals go on until their queues are empty. In one run of release 0.1.0 that
took 43 s, at 300 craft with a load average of 90 to 250, against a target of 5 s.

## Release 0.3.0

The worst craft's, on a shared 32-core AMD EPYC at load averages of 30 to 100. Restarts include starting the process.

| Timing | Measured | Run |
|---|---|---|
| Both sides of a partition save | 2.5 s | `wakemap chaos`, 12 craft |
| Saves resume after a cut on radios | About 9 s; 20 s if one way | `wakemap chaos --range-km 5 --loss 0.02`, 30 craft |
| A restarted craft saves on radios | 5 to 8 s | The same |
| A craft answers with its keepers off | 2.5 to 2.9 s | 16 craft |
| All agree, with a quarter off for 20 minutes | 9.3 s | `wakemap chaos quarter-off --craft 100 --seconds 1200 --rounds 1 --world fields` |
| The same, after a power cut | 9.7 s | The same |
