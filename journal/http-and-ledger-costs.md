# What HTTP and the ledger cost

Measured inside running fleets by each thread's CPU clock, since a hot loop makes all of this look
two to four times cheaper. Four fifths of a craft's time is outside the kernel, spread thinly over
the interpreter.

## CPU

411d302, 30 craft on two cores, in ms a second for a craft with no operator. It used 14.9 in all.

| Part | Cost | What was done |
|---|---|---|
| The benchmark's watch, 11 events a second | 1.22, and a turn of the loop for each | Written in the step that causes it; only the watched streams are looked at. Now 0.87 |
| Ledger commits, 4 a second | 1.24 | One statement in place of four. No saving of CPU was measurable |
| A PUT, less its fold | 1.2, of which the rows' checks 0.25 | Checking all columns as one array took 172 µs against 159. Left as it was |
| `/metrics` every 5 s | 0.35 | Left |
| A read's token | 0.1 a read, growing with the fleet | A token that the craft has just issued is not decoded |

The 0.87 is from a later run on a busier machine, in which unchanged parts cost a fifth more. All of
this is under a third of a craft's time, and little of it could go without leaving aiohttp.

## The slowest saves

240 craft on 16 cores with 20 operators, from 30 to 55 s, timed inside the craft. Sensors saw a p99
of 17.9 ms. Means in ms:

| | Total | Checks | Fold | Fold kept waiting | To the ledger's thread | Commit | Keepers |
|---|---|---|---|---|---|---|---|
| All 5,998 saves | 7.5 | 0.7 | 2.5 | 0.1 | 0.3 | 1.0 | 2.9 |
| The slowest 1% | 17.2 | 1.4 | 5.1 | 2.4 | 1.5 | 1.8 | 5.0 |

No single stage makes the tail. But 2% of saves met a fuse in their own craft, and they were a third
of the slowest. The collector paused for over 2 ms four times in the whole fleet, so it is no cause.

Both options below ran in half of that fleet's craft.

| Option | Without | With | Kept |
|---|---|---|---|
| Switching threads after 0.1 ms, not 0.5 | A fold beside a fuse waited 1.3 ms; such saves' p90 was 17.5 ms (57 saves) | 0.4 and 14.3 ms (82 saves). Reads took 36.7 ms against 36.5 | Yes |
| Filling SQLite's log with zeros at boot, so that no fsync extends it | A commit took 1.13 ms | 0.86 ms | No: the log reaches its full size in about a minute anyway, so it would mainly flatter short benchmarks |
