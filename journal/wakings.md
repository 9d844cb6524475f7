# What an unasked craft spends, and how little of it can go

## The problem

A craft that nobody asks took 27 to 30 ms of CPU a second, so 280 took 8 of the 10 cores that a fleet of 300 may have.
The aim was 15 to 18. **It was missed: the craft takes 12.5% less.**

## Method

The machine was busy with other work, which moved the same code between 32 and 38 ms. So versions were compared inside
one fleet, each on every fourth craft, by the scheduler's time for all threads. Their means are then good to 0.07 ms.
The profile is a CPU timer's samples in 270 craft.

| ms a second, before | Of 34 |
|---|---|
| The batch: the fold 5.4, its stamp, publishing and log 2.3, HTTP and checks 2.3 | 10 |
| Taking 300 steps, serving as many, and nine pulls | 7.3 |
| Sockets and ciphers, 25 datagrams each way | 3.4 |
| Chores | 2.7 |
| The benchmark's watch and scrapes | 1.9 |
| Keeping for three others | 1.1 |
| The driver, the loop, the ledger's thread and small timers | 8 |

## The limit

The cost follows the wakings, not the work. A radio craft with no traffic at all took 10 ms for 14 wakings. In another
run, on seven busy cores, each of 40 craft cost as much as each of 300. A commit of one page takes 0.3 to 0.4 ms in the kernel alone.

The promises fix most wakings. Freshness needs nine pulls a second, each of which wakes a craft three times. A save needs five
commits, each a turn of the ledger's thread and one of the loop, and nine messages. That is about 45 wakings of the loop or the ledger's thread.
By the profile, one takes about 0.2 ms before it does anything, so they are 9 ms. The fold and the steps add 11. This design's floor is
thus about 20 of those 34 ms, or 17 on a quiet machine, with nothing for HTTP, ciphers or chores.

## Changes, each by itself

`wakemap bench --craft 300 --operators 0 --seed 7003`, from 38 to 60 s.

| | ms a second |
|---|---|
| Before | 36.6 |
| Chores every 0.4 s while nobody waits. With it, [deflating a batch's commit](disk-wear.md), which costs a little | 34.5 |
| Three small timers fewer, one read a waking, and the commit started last | 33.6 |
| No call for each body in the stamp, and no walk of one machine's whole fleet to choose keepers | 32.0 |

The last walk happens only where all craft share a machine. On radios, the first row took 40 craft from 43.7 to 40.2.

## What failed

| Option | Result |
|---|---|
| Pull at any waking from 0.6 of the period on, and by the timer at 1.25 | Spares some five timers a second. But pulls become irregular: modelled at 150 craft, p99 freshness went from 0.88 to 0.92 s at the same load. The pulls that restore it cost as much |
| Huge pages for the heap | 3% less, for a walk of `/proc/self/maps` and more memory |
| Rarer collections; switching threads after 5 ms | Nothing; 1% more |
| A journal that is filled in advance, or written past the cache | 0.37 and 0.28 ms a commit, against 0.39 |
| Counting a replica's empty streams for adoption, which saves a walk | A lone stream then adopts early, which a test of restarts caught |
| LAPACK without SciPy's package ("Load LAPACK without the package around it") | 14 MB less at an asked craft, and 0.15 s at its first query. Reverted: it needs a private name, which a release of SciPy may break |

[Waves](waves.md) saved 28%, and [rounds](push-or-pull.md) 10 to 14, but only on links that lose and delay nothing. The fold is some
500 calls of numpy, none of which has 3% of it.
