# Every measured run

`docs/benchmarks.md` has the current figures and the method. This note has every run behind them,
the bad ones too. Earlier runs of the tag are in `baseline.md`, and runs on several machines in
`separate-machines.md`.

Each run had a virtual machine's 32 AMD EPYC cores and 135 GB to itself (Linux 6.18, Python
3.11.7, numpy 2.4.6). The machines' hosts were shared. *Waited* is how long the cores waited for the
host, as a share of their CPU time. No seed from 201 up was used in tuning. The world is `fields12`
with 20 operators unless stated, times are p50 / p99 / max in ms, and radio is out / in, in kbit/s.
ARI is the adjusted Rand index.

## `b48edfe` against the baseline

`wakemap bench --craft 300 --seconds 100 --warm-up 40`, in the order of the columns, each commit with
its own harness. None refused a batch or missed a query, and all six passed their check, on 30,000
batches, within 0.9 to 1.0 s. Times here are p50 / p99.

| | `baseline`, 601 | `b48edfe`, 601 | `baseline`, 602 | `b48edfe`, 602 | `baseline`, 603 | `b48edfe`, 603 |
|---|---|---|---|---|---|---|
| Waited, s, of CPU time, s | 166 of 3,067 | 3.2 of 900 | 5.9 of 2,715 | 0.8 of 885 | 29 of 2,719 | 0.6 of 892 |
| **Warm:** radio, busiest | 81.2 / 67.1 | 44.4 / 43.6 | 69.8 / 59.7 | 43.6 / 42.9 | 68.9 / 56.5 | 42.2 / 41.2 |
| Radio, worst 10 s | 95.7 / 69.9 | 54.4 / 51.5 | 82.2 / 62.5 | 52.2 / 48.8 | 80.1 / 58.7 | 52.8 / 48.1 |
| Radio, median | 65.5 / 65.4 | 43.5 / 43.4 | 57.8 / 58 | 42.6 / 42.6 | 54.8 / 54.9 | 41 / 41 |
| Freshness | 697 / 831 | 636 / 890 | 697 / 830 | 639 / 894 | 698 / 832 | 637 / 899 |
| Save | 16.9 / 41.2 | 9.04 / 17.4 | 14.9 / 27.1 | 8.89 / 17.9 | 15.3 / 29.7 | 8.73 / 16.4 |
| Point | 91.2 / 174 | 22.5 / 40.4 | 83.8 / 113 | 21.3 / 37.4 | 82.1 / 111 | 20 / 34 |
| List | 65.3 / 136 | 17.2 / 33.9 | 60.5 / 83.5 | 16 / 31.9 | 58.4 / 82.4 | 15.2 / 26.9 |
| 10,000 points, six a run | 1,243 / 1,837 | 182 / 354 | 907 / 1,091 | 172 / 368 | 896 / 950 | 165 / 192 |
| Cores | 20 | 5.82 | 18.5 | 5.67 | 18.5 | 5.57 |
| Busiest craft, cores | 0.39 | 0.090 | 0.36 | 0.086 | 0.35 | 0.081 |
| Harness, cores | 1.31 | 0.90 | 1.18 | 0.89 | 1.23 | 0.90 |
| Largest craft, MB | 239 | 113 | 196 | 112 | 241 | 113 |
| The same, after the check | 239 | 116 | 197 | 112 | 252 | 117 |
| All craft after the load, GB | | 7.7 | | 7.7 | | 7.6 |
| All craft after the check, GB | 23.4 | 11.6 | 23.4 | 11.6 | 23.2 | 11.4 |
| **Cold:** radio, busiest | 124 / 111 | 76.1 / 65.6 | 119 / 101 | 71.4 / 65.5 | 114 / 94.6 | 73.4 / 64.2 |
| Radio, worst 10 s | 290 / 246 | 192 / 151 | 272 / 233 | 178 / 152 | 277 / 219 | 189 / 152 |
| Freshness | 702 / 3,989 | 651 / 1,079 | 700 / 2,100 | 648 / 1,025 | 704 / 2,348 | 650 / 1,083 |
| Save | 17.8 / 367 | 8.85 / 33.8 | 15.9 / 220 | 8.84 / 33.1 | 16.6 / 223 | 9.46 / 31.6 |
| Point | 86.8 / 2,144 | 19.7 / 41.9 | 80.7 / 959 | 18.3 / 41.6 | 78.2 / 1,070 | 19.9 / 39.1 |
| Cores | 20.3 | 5.9 | 18.7 | 5.86 | 18.7 | 6.12 |
| **Map:** listed, right | 12, 12 | 12, 12 | 13, 12 | 12, 12 | 13, 10 | 12, 12 |
| ARI | 0.898 | 0.945 | 0.943 | 0.984 | 0.852 | 0.917 |
| RMSE, m/s | 0.460 | 0.434 | 0.459 | 0.251 | 0.390 | 0.301 |
| 95% regions cover | 0.990 | 0.965 | 0.992 | 0.977 | 0.989 | 0.968 |

The host was quiet but for the first run. Warm freshness is better than the baseline's at p50 and
worse at p99. Three things favour `b48edfe`:

- Its harness makes the traffic beforehand.
- Its craft are [forked](many-craft-on-one-machine.md#forking), which hides about 10 MB of each resident
  set and shares 24 MB more. So the target of 120 MB is probably missed by a craft on its own, and
  much of the fall in the sum is sharing. Its maps are also dropped 20 s after the last read.
- The older steps grow [at some phases of the clock](push-or-pull.md#a-false-result). That was measured
  on `411d302`, and the phase of these runs was not recorded. The baseline's 81.2 kbit/s may be such a
  run. Its best, 68.9, is the fair comparison: 42.2 is 39% less.

## `b48edfe` with other traffic, faults and small fleets

One run each, with the commands in `docs/benchmarks.md`. Each refused no batch and passed its check.
Times here are p50 / p99.

| | Kill and restart | Reach 8 km | `uneven` | `fields4` | 30 craft | 100 craft |
|---|---|---|---|---|---|---|
| Seed, warm span in s | 605, 20 to 60 | 606, 40 to 75 | 607, 20 to 60 | 610, 20 to 60 | 608, 15 to 45 | 609, 15 to 45 |
| Waited, s, of CPU time, s | 1.4 of 660 | 1.4 of 805 | 1.5 of 480 | 7.8 of 557 | 0.1 of 70 | 0.3 of 162 |
| **Warm:** measurements a second | 60,000 | 60,000 | 21,435 | 60,000 | 6,000 | 20,000 |
| Radio, busiest | 64.2 / 78.5 | 84.3 / 49.5 | 24.9 / 24.4 | 30.7 / 30 | 13.3 / 12.5 | 18.9 / 18.6 |
| Radio, worst 10 s | 132 / 230 | 104 / 55.9 | 30.2 / 28.1 | 45.2 / 40.9 | 14.9 / 13.2 | 22.3 / 21 |
| Freshness | 647 / 1,148 | 1,024 / 1,545 | 608 / 857 | 630 / 874 | 434 / 762 | 542 / 773 |
| Save | 8.84 / 18.9 | 8.87 / 17.6 | 7.66 / 13.8 | 9.29 / 17 | 8.23 / 14.2 | 7.48 / 15.4 |
| Point | 20.2 / 46.6 | 20.9 / 35.7 | 9.68 / 15.8 | 12.3 / 19.9 | 6.35 / 10.7 | 8.93 / 14.9 |
| List | 15.4 / 42 | 15.6 / 30 | 9.02 / 15.2 | 10 / 17.4 | 6.07 / 10.9 | 7.73 / 13.7 |
| 10,000 points | 164 / 177 | 160 / 340 | 63.1 / 107 | 80.7 / 87.6 | 91 / 94.2 | 96.2 / 112 |
| Cores | 6.32 | 5.78 | 4.29 | 5.1 | 0.83 | 1.84 |
| Largest craft, MB | 110 | 111 | 98 | 100 | 94 | 98 |
| All craft after the load / the check, GB | 8.0 / 11.8 | 7.5 / 11.2 | 6.3 / 8.0 | 6.5 / 8.7 | 0.78 / 0.85 | 2.2 / 2.9 |
| **Cold:** radio, busiest | 110 / 92 | 141 / 81.9 | 65.2 / 54.1 | 82.8 / 68.1 | 22.7 / 19.6 | 55.7 / 43.7 |
| Radio, worst 10 s | 187 / 152 | 370 / 184 | 105 / 81.8 | 139 / 110 | 28.6 / 23.6 | 75.5 / 57.3 |
| Freshness | 686 / 1,122 | 1,135 / 1,587 | 689 / 1,093 | 676 / 1,094 | 414 / 779 | 609 / 968 |
| Save | 9.69 / 38.5 | 9.28 / 36.6 | 8.22 / 35.9 | 9.83 / 41.8 | 7.3 / 25.6 | 7.78 / 35.1 |
| **Map:** listed, right, true | 12, 12, 12 | 12, 12, 12 | 9, 9, 9 | 4, 4, 4 | 12, 11, 12 | 12, 12, 12 |
| ARI | 0.954 | 0.959 | 0.993 | 1.000 | 0.951 | 0.912 |
| RMSE, m/s | 0.386 | 0.281 | 0.292 | 0.114 | 0.464 | 0.645 |
| 95% regions cover | 0.982 | 0.972 | 0.960 | 0.975 | 0.977 | 0.985 |
| Agreed within, s | 1.1 | 1.4 | 0.9 | 0.9 | 0.5 | 0.7 |

In the 20 s after the kill, the busiest radio was 91.3 / 121. The survivors' freshness was 667 / 1,169 /
11,409, their saves took 8.95 / 21.4 / 12,752, points 21 / 57.8 / 107 and lists 16.1 / 50.4 / 73.5, with
7.31 cores. A batch whose stream loses two keepers after the fold stays `pending` until they return.
That fits the slowest save, which was not traced in this run.

`wakemap feed` saved the New York week at three new fleets of 12 craft in 3.77, 3.67 and 3.76 s, the
command's start included. The cores waited 0.1 s in all.

## `b48edfe` against the rivals

`wakemap bench --craft 300 --seconds 30 --warm-up 20 --rivals --seed 604`, with NATS 2.9.10. The cores
waited 79 s of 2,340, over all three fleets. None refused a batch.

| | wakemap | NATS | Gossip |
|---|---|---|---|
| **20 to 30 s:** radio, busiest | 35.3 / 33.2 | 113 / 6,147 | 24,753 / 24,696 |
| Radio, median | 32.6 / 32.5 | 109 / 6,142 | 24,627 / 24,621 |
| Freshness | 643 / 897 / 930 | 37.2 / 50 / 59.9 | 182 / 258 / 330 |
| Save | 9.32 / 17 / 22 | 3.29 / 7.63 / 12.6 | 10.8 / 43.6 / 71.6 |
| Cores | 5.49 | 20.8 | 21.5 |
| Largest craft, MB | 108 | 63.1 | 60.1 |
| **0 to 20 s:** radio, busiest | 109 / 97.5 | 120 / 6,083 | 24,331 / 24,341 |
| Freshness | 683 / 1,486 / 1,698 | 35 / 671 / 766 | 169 / 723 / 840 |
| Save | 10.4 / 114 / 427 | 3.08 / 8.36 / 52.1 | 8 / 38.6 / 73 |

wakemap's point query took 20.3 / 31.6 / 34.9, and 20.9 / 270 / 451 when cold. That was the worst cold
start of these runs, and we do not know how much of the wait for the host fell in it. After 30 s it had
12 of 12 fields, an ARI of 0.995 and an RMSE of 0.695 m/s. Its 35.3 kbit/s is a fifth below what the
longer runs took from 40 to 100 s, so these ratios flatter it.

The sections below are of earlier commits, unless they say otherwise.

## `bd86d1f` against the baseline

`wakemap bench --craft 300 --seconds 100 --warm-up 40` on `baseline` and `bd86d1f`, in the order of
the columns. All six passed their check, on 30,000 batches, within 0.9 to 1.3 s. Times here are p50 /
p99.

| | `baseline`, 201 | `bd86d1f`, 201 | `baseline`, 202 | `bd86d1f`, 202 | `baseline`, 203 | `bd86d1f`, 203 |
|---|---|---|---|---|---|---|
| Waited | 40% | 48% | 26% | 3% | 7% | 5% |
| **Warm:** refused | 1 | 0 | 0 | 0 | 0 | 0 |
| Radio, busiest | 66.5 / 59.6 | 50.7 / 47.8 | 73.5 / 64.1 | 49.6 / 47.3 | 75.4 / 57.5 | 49.1 / 47.1 |
| Radio, worst 10 s | 72.2 / 65 | 57.6 / 51.4 | 82.4 / 65.7 | 55.4 / 49.3 | 80.1 / 59.2 | 54.1 / 49.1 |
| Radio, median | 57.2 / 57 | 47.7 / 47.6 | 62.1 / 62.5 | 47.2 / 47.2 | 55.6 / 55.8 | 47.1 / 47 |
| Freshness | 974 / 1,897 | 794 / 948 | 788 / 948 | 766 / 915 | 696 / 831 | 764 / 908 |
| Save | 103 / 445 | 26.1 / 79 | 54.6 / 158 | 13.7 / 26.7 | 17.3 / 35.8 | 13.5 / 25.8 |
| Point | 77% missed | 82.8 / 215 | 4,153 / 10,012 | 70.8 / 93.9 | 87.3 / 134 | 65.6 / 84 |
| List | 75% missed | 58.5 / 176 | 4,136 / 9,950 | 50 / 69.2 | 62.4 / 101 | 46.1 / 63.7 |
| 10,000 points | 3,719 / 6,876 | 1,174 / 1,324 | 2,280 / 3,315 | 889 / 945 | 976 / 1,076 | 777 / 864 |
| Cores | 20.4 | 15.1 | 21.7 | 13.4 | 20.4 | 12.4 |
| Busiest craft, cores | 0.34 | 0.30 | 0.43 | 0.29 | 0.38 | 0.26 |
| Largest craft, MB | 238 | 147 | 254 | 146 | 186 | 146 |
| The same, after the check | 238 | 158 | 254 | 157 | 197 | 157 |
| All craft, GB | 23.6 | 22.4 | 23.4 | 22.2 | 23.3 | 22.2 |
| **Cold:** refused | 3 | 0 | 0 | 0 | 0 | 0 |
| Radio, busiest | 125 / 107 | 82.7 / 77.7 | 131 / 109 | 79.8 / 73.3 | 116 / 101 | 80.4 / 73.6 |
| Radio, worst 10 s | 314 / 257 | 196 / 178 | 302 / 256 | 188 / 166 | 266 / 240 | 191 / 165 |
| Freshness | 1,560 / 22,693 | 800 / 2,360 | 930 / 14,214 | 772 / 1,184 | 708 / 3,964 | 770 / 992 |
| Save | 176 / 1,344 | 28.3 / 384 | 78.4 / 757 | 15 / 103 | 20.5 / 372 | 14.1 / 73.6 |
| Point | 73% missed | 82.6 / 1,109 | 4,502 / 9,674 | 70.6 / 404 | 83.3 / 1,565 | 64.5 / 125 |
| Cores | 20.1 | 15.6 | 21 | 13.9 | 20.5 | 12.7 |
| **Map:** listed, right | 13, 11 | 13, 11 | 13, 11 | 12, 12 | 13, 10 | 12, 12 |
| ARI | 0.937 | 0.949 | 0.929 | 0.999 | 0.895 | 0.975 |
| RMSE, m/s | 0.920 | 0.949 | 0.590 | 0.184 | 0.913 | 0.237 |
| 95% regions cover | 0.975 | 0.951 | 0.977 | 0.965 | 0.973 | 0.973 |

Alternating did not even out the host: it was busy for the first three runs, two of them the
baseline's. The medians would claim queries a hundred times faster, and the quiet pair says 1.6
times. Bytes, cores and memory differ by more than either range. Warm freshness is worse on a quiet
host, since craft now pull as seldom as the target allows. On seed 201 the RMSE is no better than the
baseline's.

## Other traffic, faults and small fleets

On `8847416`, with the same options as above, but 60 s for the small fleets. Each waited 1.4% or less, refused no batch
and passed its check. Times here are p50 / p99.

| | Kill and restart | Reach 8 km | `uneven` | `fields4` | 30 craft | 100 craft |
|---|---|---|---|---|---|---|
| Seed, warm span in s | 207, 20 to 60 | 208, 40 to 75 | 209, 20 to 60 | 212, 20 to 60 | 210, 20 to 60 | 211, 20 to 60 |
| **Warm:** measurements a second | 60,000 | 60,000 | 18,490 | 60,000 | 6,000 | 20,000 |
| Radio, busiest | 71.1 / 81.3 | 93 / 56.4 | 27.8 / 26.7 | 36.1 / 34.6 | 17.2 / 15.9 | 25.7 / 24.2 |
| Radio, worst 10 s | 142 / 231 | 96.6 / 60.6 | 29.2 / 27.3 | 39.7 / 35.8 | 18.4 / 16.3 | 28.1 / 25 |
| Freshness | 766 / 1,003 | 1,200 / 1,619 | 759 / 899 | 764 / 908 | 503 / 741 | 693 / 875 |
| Save | 13.3 / 40.2 | 12.3 / 23.3 | 9.67 / 17.1 | 12.1 / 22.7 | 9.42 / 18.8 | 11 / 20.7 |
| Point | 70.8 / 369 | 64.6 / 87 | 17.6 / 27.4 | 29.7 / 48.1 | 9.92 / 17.8 | 25 / 36.6 |
| List | 52.4 / 302 | 46.5 / 67 | 13.7 / 22.7 | 19.9 / 35 | 7.83 / 15 | 18.9 / 29.1 |
| 10,000 points | 840 / 1,817 | 667 / 778 | 209 / 226 | 380 / 448 | 433 / 456 | 502 / 519 |
| Cores | 13.8 | 12.2 | 7.23 | 9.59 | 1.27 | 3.8 |
| Largest craft, MB | 143 | 144 | 113 | 122 | 116 | 127 |
| All craft, GB | 21.6 | 21.8 | 17.1 | 19.0 | 1.7 | 6.0 |
| **Cold:** radio, busiest | 119 / 107 | 151 / 88.3 | 54.3 / 49.7 | 86.2 / 73.5 | 23.1 / 20.9 | 47.7 / 39.9 |
| Radio, worst 10 s | 203 / 178 | 396 / 190 | 82.4 / 73.8 | 144 / 118 | 31.5 / 26.7 | 72.8 / 59 |
| Freshness | 772 / 2,167 | 1,198 / 1,638 | 761 / 916 | 772 / 1,054 | 507 / 719 | 688 / 867 |
| Save | 13.9 / 318 | 13.1 / 78.7 | 10.7 / 57.2 | 14.3 / 142 | 10 / 47 | 11.2 / 54.2 |
| **Map:** listed, right, true | 12, 12, 12 | 13, 10, 12 | 6, 6, 6 | 4, 4, 4 | 11, 9, 12 | 12, 12, 12 |
| ARI | 0.955 | 0.895 | 0.998 | 1.000 | 0.882 | 0.992 |
| RMSE, m/s | 0.606 | 0.402 | 0.485 | 0.120 | 0.582 | 0.412 |
| 95% regions cover | 0.981 | 0.967 | 0.971 | 0.966 | 0.960 | 0.962 |
| Agreed within, s | 1.0 | 1.7 | 1.1 | 1.1 | 0.5 | 0.8 |

In the 20 s after the kill, the survivors' freshness was 774 / 1,042 / 13,324 and their saves took
13.7 / 51.1 / 12,753. The slowest save ended only after the restart, as the baseline's did (7.7 s,
with a restart after 3 s). The cause was not traced, and a kill with no restart was not run.

## The rivals

`wakemap bench --craft 300 --seconds 30 --warm-up 20 --rivals --seed 204` on `61c8a1b`, with NATS
2.9.10. Waited 6%. All three passed their check. From 20 to 30 s:

| | wakemap | NATS | Gossip |
|---|---|---|---|
| Radio, busiest | 50.9 / 47.1 | 122 / 6,147 | 24,716 / 24,677 |
| Radio, median | 46.5 / 46.4 | 117 / 6,142 | 24,593 / 24,612 |
| Freshness | 766 / 916 / 974 | 34.6 / 46.9 / 54 | 243 / 407 / 461 |
| Save | 13.2 / 24.4 / 60 | 3.03 / 6.78 / 12.3 | 15.6 / 77.7 / 139 |
| Cores | 12.6 | 21.5 | 21.1 |
| Largest craft, MB | 131 | 63.1 | 60.3 |

wakemap's point query took 67 / 92.9 / 124 and its list 48.2 / 65.4 / 72.7. In the first 20 s its
busiest craft moved 127 kbit/s, and p99 freshness was 4,037 ms. Thirty seconds did not settle the
map: 13 patterns, 6 of 12 right, an ARI of 0.786, and an RMSE of 0.850 m/s.

## Past what one machine carries

| | 600 craft, cold | 600 craft, warm | 1,000 craft, cold | 1,000 craft, warm |
|---|---|---|---|---|
| Commit, seed, waited | `57731a1`, 206, 12% | | `61c8a1b`, 205, 0.4% | |
| Span, s | 0 to 60 | 60 to 90 | 0 to 30 | 30 to 60 |
| Batches refused at least once | 325 | 0 | 3,825 | 1,335 |
| Radio, busiest | 136 / 121 | 77.1 / 71.4 | 262 / 289 | 119 / 136 |
| Radio, worst 10 s | 362 / 292 | 83.3 / 74.8 | 295 / 319 | 164 / 184 |
| Freshness | 6,166 / 33,503 / miss | 1,381 / 2,561 / 3,073 | 36,171 / miss | 52,677 / miss |
| Save | 1,172 / 5,976 / 10,165 | 77.1 / 612 / 1,246 | 24,164 / 41,610 / 49,347 | 45,647 / 60,979 / 69,811 |
| Sensors late, p99 | 4,920 | 305 | 40,731 | 60,377 |
| Queries missed | 81% | 41% | 87% | 94% |
| Queries, unqueued | 907 / 4,776 / 8,054 | 83.6 / 1,682 / 2,350 | 235 / miss | 2,376 / miss |
| 10,000 points | | 5,307 / 7,512 / 7,512 | | all 3 missed |
| Cores | 23.8 | 23.8 | 28.5 | 28.1 |
| Largest craft, MB | 165 | 174 | 154 | 183 |
| All craft before / after every map is built, GB | | 36.8 / 53.6 | | 72.8 / 110 |
| Check | | passed, 1.9 s | | passed, 3.3 s |
| Fields right, ARI, RMSE in m/s | | 12 of 12, 0.998, 0.155 | | 12 of 12, 0.990, 0.115 |

At 1,000 the load average stood at 400 to 550, and the harness's processes got no more of the
machine than a craft did. Most of a save's time passed before its sensor could even submit it. So
the run shows that the fleet stays right when starved, and that it does not fit on 32 cores. Its
28.1 cores are what it could get, not what it needs, and its radio load is that of a fleet running
at about half speed. Neither counts as meeting a target.

An earlier run of 1,000 was stopped after 330 s with no figures, and we blamed the cold fuse that
each craft does in the check. That was mostly wrong. Of this run's 396 s, starting the fleet took
177, traffic and its backlog 126, and the maps 93 with scoring and shutdown. The check was left
whole. From 500 craft, the figures are now printed before the maps are compared.

## Five minutes at 300 craft

Commit `4527e8f`, `--craft 300 --seconds 300 --seed 207`, one run. The cores waited 553 s for the host
against 5,481 s of CPU time. No batch was refused, and all craft agreed within 0.9 s on 90,000 batches.

| | 0 to 60 s | 60 to 300 s |
|---|---|---|
| Radio out / in, kbit/s | 73.1 / 67.5 | 42.5 / 41.3 |
| Freshness, p50 / p99 / max, ms | 778 / 2,906 / 4,083 | 767 / 912 / 1,034 |
| Save, ms | 18 / 348 / 1,265 | 13.6 / 36.6 / 123 |
| Point query, ms | 76 / 1,487 / 2,596 | 73 / 116 / 311 |
| Pattern list, ms | 56 / 1,477 / 2,595 | 49 / 85 / 275 |
| 10,000 points, p50, ms | | 1,010 |
| Cores; largest craft, MB | 15.0; 132 | 13.7; 156 |

It listed 13 patterns with all 12 fields right, at an ARI of 0.996 and an RMSE of 0.170 m/s.

The bottleneck then was the join. Nearly every read repeated it over all the fleet's pieces, because some
piece had always changed: it was 84% of a fuse at 1,000 craft.

## 0.2.0 against 0.1.0

Commits 411d302 and 7e02994 in turn, each with its own harness, on a machine of their own:
`wakemap bench --craft 300 --seconds 55 --warm-up 30 --seed N`. Times are p99 in ms, but p50 for 10,000
points. Every run passed the check and refused nothing. The old runs waited 6 to 33 s in all for the
host's processors, and the new ones under 2 s.

| Seed | Release | Radio, kbit/s | Freshness | Cold freshness | Save | Point | 10,000 points | Cores | MB | ARI | RMSE, m/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 621 | 0.1.0 | 50.5 | 906 | 2,637 | 26.3 | 90.1 | 828 | 13.0 | 143 | 0.997 | 0.27 |
| 621 | 0.2.0 | 42.9 | 896 | 1,011 | 17.5 | 34.4 | 159 | 5.70 | 110 | 0.999 | 0.24 |
| 622 | 0.1.0 | 53.0 | 909 | 1,677 | 24.7 | 89.2 | 804 | 12.9 | 142 | 0.935 | 0.56 |
| 622 | 0.2.0 | 44.5 | 884 | 1,093 | 17.0 | 30.6 | 165 | 5.36 | 110 | 0.965 | 0.45 |
| 623 | 0.1.0 | 50.6 | 911 | 1,973 | 25.1 | 89.9 | 782 | 12.8 | 144 | 0.979 | 0.36 |
| 623 | 0.2.0 | 43.6 | 900 | 1,105 | 18.7 | 35.9 | 164 | 5.93 | 111 | 0.961 | 0.56 |

About 10 MB of the gain in memory comes from forking. One query of 10,000 points took 324 ms.

## Release 0.2.0, as published

Unless stated, each run had one virtual machine to itself: 32 AMD EPYC cores, 135 GB, Linux 6.18 and Python 3.11.7.
The craft and the harness share those cores. Encryption is on, and the kernel counts the bytes. The
commit is `b48edfe` and the world is `fields12` with 20 operators unless stated, on seeds that were not
used in tuning. Every run passed [the check](benchmark-method.md#the-check). Each run's figures are above.

### 300 craft

The tag `baseline` and commit `b48edfe` ran in turn, three times each. Figures are the median and
the range, from 40 to 100 s.

```sh
wakemap bench --craft 300 --seconds 100 --warm-up 40 --seed 601   # and 602, 603
```

| | Target | Now | `baseline` | Target met |
|---|---|---|---|---|
| **Radio, busiest craft and direction, kbit/s** | 250 | **43.6** (42.2 to 44.4) | 69.8 (68.9 to 81.2) | Yes |
| Freshness, p99, ms | 1,000 | 894 (890 to 899) | 831 (830 to 832) | Yes |
| Save, p99, ms | 25 | 17.4 (16.4 to 17.9) | 29.7 (27.1 to 41.2) | Yes |
| Point query, p99, ms | 100 | 37.4 (34 to 40.4) | 113 (111 to 174) | Yes |
| Pattern list, p99, ms | 100 | 31.9 (26.9 to 33.9) | 83.5 (82.4 to 136) | Yes |
| 10,000 points with their fuse, p50, ms | 300 | 172 (165 to 182) | 907 (896 to 1,243) | Yes, but the slowest of 18 took 368 |
| CPU of all craft, cores | 8 | 5.67 (5.57 to 5.82) | 18.5 (18.5 to 20) | Yes |
| Largest craft, MB | 120 | 113 (112 to 113) | 239 (196 to 241) | **Only when forked** |
| Fields found, of 12 | | 12 (12 to 12) | 12 (10 to 12) | |
| Adjusted Rand index (ARI) | 0.95 | 0.945 (0.917 to 0.984) | 0.898 (0.852 to 0.943) | **In one run of three** |
| RMSE, m/s | | 0.30 (0.25 to 0.43) | 0.46 (0.39 to 0.46) | |

- **The baseline is 63 ms fresher once warm.** Craft now pull as seldom as the target allows.
- **Each commit is measured by its own harness.** The current one makes its traffic beforehand, so it
  competes less with the craft: 0.9 cores against 1.2. It also forks its craft from one process. A
  craft started alone has about 10 MB more resident, which would put the largest at **about 123 MB**.
- **Compare radio load with the baseline's best run, 68.9 kbit/s.** The current commit took 39% less on
  that seed. The size of the baseline's steps depends on where in the second its sensors start, which
  [can add up to 24 kbit/s](push-or-pull.md#a-false-result) in about one run in five.
- The machine's host was somewhat busy during the baseline's first run, which gave the high end of
  its ranges of query and save times.

One run of five minutes (`--seconds 300 --seed 630`, commit `7e02994`, on another machine of the same size)
met every target from 60 s on: 36.4 kbit/s, p99 freshness 834 ms, saves 8.5 ms, point queries 28 ms, 4.7 cores
and 112 MB, forked. It listed exactly the 12 fields, with an ARI of 0.996 and an RMSE of 0.13 m/s.

### The cold start

The first 40 s of the same runs, in which all 300 craft begin with no summary. Freshness and saves
miss their targets here.

| | Now | `baseline` |
|---|---|---|
| Radio, busiest craft, kbit/s | 73.4 (71.4 to 76.1) | 119 (114 to 124) |
| Radio, worst 10 s, kbit/s | 189 (178 to 192) | 277 (272 to 290) |
| Freshness, p99, ms | **1,079** (1,025 to 1,083) | 2,348 (2,100 to 3,989) |
| Save, p99, ms | **33.1** (31.6 to 33.8) | 223 (220 to 367) |
| Point query, p99, ms | 41.6 (39.1 to 41.9) | 1,070 (959 to 2,144) |
| Batches refused | 0 | 0 |

The worst cold start was in the run [against raw batches](#against-raw-batches). In its first 20 s,
p99 freshness was 1,486 ms, saves took 114 ms and point queries 270 ms.

### Other traffic, and faults

One run each of `wakemap bench --craft 300 --seconds 60` with the options shown, from 20 to 60 s unless
stated. Times are p99, in ms, and misses of the targets above are bold. No batch was refused.

| Options | Radio, kbit/s | Freshness | Save | Point | List | Cores | MB, forked | Fields found | RMSE, m/s |
|---|---|---|---|---|---|---|---|---|---|
| `--world fields4 --seed 610` | 30.7 | 874 | 17 | 19.9 | 17.4 | 5.1 | 100 | 4 of 4 | 0.11 |
| `--world uneven --seed 607`: 36% of full load | 24.9 | 857 | 13.8 | 15.8 | 15.2 | 4.29 | 98 | 9 of 9 | 0.29 |
| `--kill 0.1 --restart-after 10 --seed 605`: the 20 s after the kill | 121 | 1,169 | 21.4 | 57.8 | 50.4 | 7.31 | 110 | 12 of 12 | 0.39 |
| `--reach-km 8 --seconds 75 --warm-up 40 --seed 606`: from 40 s | 84.3 | **1,545** | 17.6 | 35.7 | 30 | 5.78 | 111 | 12 of 12 | 0.28 |

With a tenth killed, the target for p99 freshness is 3 s, and it is met. But the slowest save at a
surviving craft took **12.8 s**: a batch whose stream loses two keepers stays `pending` until they
return. With a reach of 8 km, all craft agreed within 1.4 s of the last batch.

`wakemap feed` saves the New York week's 163,756 usable rows in 3.8 s (3.7 to 3.8, on three new
fleets), against a target of 20 s:

```sh
wakemap up harbour --craft 12 --centre -74.03,40.64 &    # wait until it says that they are running
time wakemap feed new_york_2020-12-01_to_07.csv.gz --fleet harbour
```

### Against raw batches

One run, from 20 to 30 s, with NATS 2.9.10. The [rivals](benchmark-method.md#rivals) are fresher, but no radio of
500 kbit/s carries them.

```sh
wakemap bench --craft 300 --seconds 30 --warm-up 20 --rivals --seed 604
```

| | Busiest craft, kbit/s | Times wakemap's | Freshness, p99, ms | Cores |
|---|---|---|---|---|
| wakemap | 35.3 | | 897 | 5.49 |
| Three NATS servers | 6,147 | **174** | 50 | 20.8 |
| Fan-out-4 gossip | 24,753 | **702** | 258 | 21.5 |

Those ten seconds are kind to wakemap. Against the 43.6 kbit/s of the longer runs, the ratios are 141
and 568.

### 1,000 craft on one machine

**32 cores carry the full load if the sensors are switched on one by one, here over 70 s. Saves and
queries still miss their targets.** Figures are the median and the range of three runs on commit
`531ca84`, from 95 to 130 s. No batch was refused in that time.

```sh
wakemap bench --craft 1000 --ramp 70 --warm-up 95 --seconds 130 --seed 611   # and 612, 613; 4.5 minutes each
wakemap bench --craft 1000 --warm-up 70 --seconds 110 --seed 12              # no ramp
```

| | Target | With the ramp | Target met | No ramp: one run, 70 to 110 s |
|---|---|---|---|---|
| Radio, busiest craft and direction, kbit/s | 800 | 113 (113 to 115) | Yes | 122 |
| Freshness, p99, ms | 2,000 | 1,889 (1,839 to 1,967) | Yes, narrowly | **47,509** |
| Save, p99, ms | 50 | 96.4 (80.4 to 107) | **No** | **47,413** |
| Point query, p99, ms | 200 | 571 (295 to 747) | **No** | **84% missed** |
| Pattern list, p99, ms | 200 | 560 (282 to 740) | **No** | **86% missed** |
| CPU of all craft, cores | 28 | 23.4 (22.4 to 24.3) | Yes | **28.5**, all that they could get |
| Largest craft, MB | 160 | 157 (155 to 163) | **In two runs of three** | **208** |
| All craft after the load, GB | 60 | 33.1 (32.8 to 33.1) | Yes | 38.2 |
| The same after the check, GB | 60 | 48.8 (48.0 to 49.7) | Yes | **61.7** |
| Fields found, of 12 | | 12, and once a thirteenth pattern | | 12 |
| RMSE, m/s | | 0.123 (0.122 to 0.182) | | 0.106 |

The first 95 s are slower. Up to five batches were refused, and p99 was 3.5 to 4.2 s for freshness,
271 to 379 ms for saves and 7 to 10 s for point queries.

**Without the ramp the fleet falls behind, and had not caught up after 110 s.** The median save took
21 s in the first 70 s, and 24 s after them. It stayed right: 1,360 batches were refused at first, but
all 110,000 were saved in the end. That run's seed was also used in tuning.

- The harness keeps three cores, and each craft without queries is pinned to one of the other 29. The
  sensors were 26 to 38 ms late at p99, which counts in the saves.
- The craft are forked from one process, so they share memory. Add about 10 MB for a craft on its own.
  A craft drops its map after 20 s without a read; if all are read at once, they need over 60 GB.
- The tag `baseline` gave no figures. It took 204 s to start, and was stopped in its check at 330 s.
- 600 craft need no ramp, and met all these targets once warm, in one run.
  [The journal](many-craft-on-one-machine.md#the-final-runs) has each run's figures.

### On separate machines

`wakemap bench --fleet DIR` ran on one virtual machine, and the craft on seven others of eight AMD EPYC
cores, with TLS and bytes from `/metrics`. The network is a tunnel on those cores, and processors may
differ by a factor of two, so times are rough. Every run passed the check.
[The journal](separate-machines.md) has the set-up, and each run.

**1,000 craft**, with 20 operators, in four runs. Three took `--seconds 180 --warm-up 60`: two on commit
`b48edfe` and one on `531ca84`. One on `531ca84` took `--ramp 60 --warm-up 90 --seconds 150`. Each
found 12 of 12 fields, with an RMSE of 0.09 to 0.21 m/s.

| Once warm | Target | Range of the runs | Target met |
|---|---|---|---|
| Radio, busiest craft, kbit/s | 800 | 101 to 107 | Yes |
| Freshness, p99, ms | 2,000 | 1,836 to 1,886 | Yes |
| Save, p99, ms | 50 | 50.2 to 74.7 | **No** |
| Point query, p99, ms | 200 | 217 to 512; p50 61 to 71 | **No** |
| Pattern list, p99, ms | 200 | 203 to 492; p50 53 to 62 | **No** |
| 10,000 points with their fuse, p50, ms | | 837 to 1,109 | |
| CPU of all craft, cores | 28 | 26.4 to 29.3 | **In three runs of four** |
| Largest craft, MB | 160 | 157 to 161 | **Not in every run** |

When all 1,000 sensors start in one second, the machines are full for about 20 s. Then 803 to 1,170
batches are refused at first, and up to 5% of the first minute's queries miss. With the ramp none
is refused, and p99 freshness is 3.2 s before warm.

**300 craft on slow links**, one run each on `b48edfe`, with `--operators 0`. Each craft has its own link,
with a round trip of 80 ms and no burst. No batch was refused.

| Link of each craft | Warm from, s | Freshness, p99, s | The same, before warm | Save, p99, ms | Radio, kbit/s |
|---|---|---|---|---|---|
| 500 kbit/s, 2% loss (target: 2 s) | 40 | **2.001** | **8.3** | 120 | 52.1 |
| 100 kbit/s, 2% loss | 90 | 7.3 | 41 | 458 | 63.1 |
| 500 kbit/s, 15% loss | 40 | 4.9 | 15 | 823 | 70.0 |

**Faults under load**, one run each on `531ca84`:

| Fault | Result |
|---|---|
| 300 craft on the first of those links are split for ten minutes | All have caught up 13 s after the heal (target: 30 s), and count the same 199,500 batches |
| 56 craft lose power and unsynced writes: one machine four times, then all four times | `wakemap chaos --fleet DIR` finds no promise broken in 5,814 batches and 9,487 reads |

### How cost grows

The rows for 30 and 100 craft are one run each, from 15 to 45 s, with as much water for each
craft as at 300. The others are the runs above, on a 40 km square. All have 20 operators.

```sh
wakemap bench --craft 30 --size-km 12.6 --seconds 45 --seed 608
wakemap bench --craft 100 --size-km 23 --seconds 45 --seed 609
```

| Craft | Radio, kbit/s | Freshness, p99, ms | Query, p50, ms | Cores | Largest craft, MB |
|---|---|---|---|---|---|
| 30 | 13.3 | 762 | 6.4 | 0.83 | 94 |
| 100 | 18.9 | 773 | 8.9 | 1.84 | 98 |
| 300 | 43.6 | 894 | 21 | 5.67 | 113 |
| 1,000, on separate machines | 101 to 107 | 1,836 to 1,886 | 53 to 71 | 26 to 29 | 157 to 161 |

Every craft holds and fuses every summary, so its radio load, query time and memory each grow in
line with the fleet. **10,000 craft were not run.** These limits are extrapolated from the table:

| Limit | Growth for each added craft | At 10,000, extrapolated |
|---|---|---|
| The fuse and the trends behind a query come first. From about 3,000 craft they outlast the 200 ms between an operator's queries | 0.06 ms | About 0.6 s |
| Radio. Gossip falls behind at about two thirds of a link, so 500 kbit/s carries 3,000 to 4,000 craft | 85 to 125 bit/s | 0.9 to 1.2 Mbit/s |
| Memory of a craft that is queried | 50 to 75 kB | 0.6 to 0.9 GB |

## Release 0.3.0, at 300 craft

Each run had 32 AMD EPYC cores to itself, with `fields12` and 20 operators. Times are p99 unless stated.

### Direct links

`wakemap bench --craft 300 --seconds 60 --warm-up 30 --seed SEED`, in turn with 0.2.0. Every run passed the check.

| Commit | Seed | kbit/s | Fresh, ms | Save, ms | Point, ms | 10,000 points, p50, ms | Cores | MB | Right of 12, listed | RMSE, m/s |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 9101 | 42.7 | 1,004 | 123 | 56 | 215 | 6.4 | 110 | 12, 12 | 0.353 |
| 0.2.0 | 9102 | 43.2 | 896 | 17.7 | 33 | 161 | 5.7 | 113 | 10, 13 | 0.453 |
| 0.2.0 | 9103 | 47.8 | 892 | 17.5 | 40 | 152 | 5.8 | 113 | 10, 14 | 0.587 |
| `f192eb6` | 9101 | 37.0 | 980 | 138 | 17% missed | 2,769 | 23.8 | 204 | 12, 12 | 0.213 |
| `f192eb6` | 9102 | 37.1 | 931 | 61 | 10,081 | 1,494 | 26.4 | 201 | 10, 11 | 0.396 |
| `f192eb6` | 9103 | 41.0 | 926 | 49 | 5,787 | 1,884 | 26.8 | 199 | 9, 13 | 0.757 |
| 0.2.0 | 9401 | 44.6 | 887 | 17.7 | 35 | 203 | 5.6 | 114 | 12, 12 | 0.335 |
| 0.2.0 | 9402 | 44.0 | 879 | 16.9 | 30 | 164 | 5.4 | 113 | 12, 12 | 0.265 |
| 0.2.0 | 9403 | 42.9 | 872 | 16.1 | 31 | 178 | 5.2 | 113 | 12, 12 | 0.244 |
| `298aaff` | 9401 | 39.0 | 919 | 39.4 | 178 | 1,229 | 18.5 | 200 | 12, 14 | 0.308 |
| `298aaff` | 9402 | 38.8 | 921 | 39.1 | 154 | 1,075 | 17.2 | 192 | 12, 12 | 0.193 |
| `298aaff` | 9403 | 36.8 | 919 | 39.2 | 166 | 1,179 | 18.2 | 197 | 12, 12 | 0.158 |

At `f192eb6` a read took about the 200 ms between an operator's queries, so they queued. The host was busy
during seed 9101.

Readers explain only part of the slower saves. One run of `ff67a4b` on seed 9401 with `--operators 0`, on another
32-core machine, saved in 16 ms at p50 and 29.5 ms at p99, on 11.4 cores. So the write path alone misses both
targets. How that divides between the fold and the second fsync was not measured.

### Radios

`wakemap bench --craft 300 --range-km 5 --loss 0.02 --seconds 80 --warm-up 55 --seed SEED`, with the options shown.

| Commit | Seed | Options | Channel, kbit/s | Fresh, s | Save, ms | Cores | Warm-up: worst 10 s, kbit/s; fresh, s | Check |
|---|---|---|---|---|---|---|---|---|
| `5930e1c` | 9201 | | 193 | 1.69 | 96 | 27.0 | 520; 20.8 | Passed |
| `5930e1c` | 9202 | `--loss 0.15` | 273 | 3.58 | 306 | 26.8 | 587; 36.8 | Passed |
| `5930e1c` | 9203 | `--off 0.25` | 441 | 17.4 | 105 | 26.9 | 535; 37.4 | Passed |
| `5930e1c` | 9204 | `--speed 10` | 279 | 1.95 | 120 | 26.8 | 517; 21.2 | Passed |
| `5930e1c` | 9205 | `--range-km 8` | 512 | 99% missed | 252 | 26.5 | 1,069; missed | **Failed** |
| `e091a87` | 9301 | `--cold-start --warm-up 30 --seconds 55 --partition 40` | 378 | 18.9 | 142 | 25.9 | 794; 44.8 | **Failed** |
| `e091a87` | 9302 | `--rivals --warm-up 45 --seconds 55` | 205 | 1.54 | 97 | 21.1 | 482; 22.8 | Passed |
| `7933889` | 9205 | `--range-km 8` | 735 | 42% missed | 15,280 | 25.3 | 1,183; missed | **Failed** |
| `7933889` | 9203 | `--off 0.25 --warm-up 130 --seconds 155` | 196 | 1.82 | 100 | 15.2 | 522; 36.5 | Passed |
| `298aaff` | 9404 | | 182 | 1.63 | 83 | 19.5 | 484; 25.1 | Passed |
| `298aaff` | 9405 | | 330 | 7.75 | 89 | 20.3 | 502; 53.1 | Passed |

In each failure, craft still lacked saved batches 30 s after the traffic. Those that the check listed lacked
about 3,000 in the first run at 8 km, 7 to 80 in the second, and 35 to 112 after the partition. Whether they would
have come later was not measured. The host was busy in both runs at 8 km, and the second refused 294 batches.
The partition came before the cold start's backlog had cleared. With a quarter off, a returning craft's first save
took 17 and 13 s. Runs that passed took 15 to 20 s to agree.

## Release 0.4.0

[Reads that share a map](shared-maps.md) has the runs on direct links beside 0.3.0, and [the radio's load](radio-load.md#real-craft)
those on radios. `baseline` was not run again: it had 69.8 kbit/s, 831 ms of freshness, saves of 29.7 ms, points of 113 ms,
18.5 cores and 239 MB. On the release's code and another machine, `--craft 300 --seconds 65 --warm-up 30 --seed 9701` gave:

| kbit/s | Fresh, ms | As read, ms | Save, ms | Point p50, p99, ms | 10,000 points, p50, ms | Cores | MB | Right of 12 |
|---|---|---|---|---|---|---|---|---|
| 38.7 | 910 | 1,916 | 24.2 | 102, 142 | 685 | 18.8 | 183 | 12 |

## Release 0.5.0, as published

`wakemap bench` starts a fleet and sends each craft 200 rows a second, while 20 operators each ask five
times a second. It exits with status 1 if any count is wrong or any two craft differ; a missed speed
target does not fail it. `--json FILE` saves every figure.

300 real craft and the harness shared a virtual machine of 32 AMD EPYC cores. The world is `fields12`, on fresh seeds. Times are p99 unless stated. Misses are bold.
The figures are of 0.5.0; [the next section](#release-060) has 0.6.0 beside it, on direct links.

In the worlds `patrol`, `overlap` and `roam` [the craft move](details/accuracy.md#craft-that-move), and with `--range-km` their radios move with them.
A craft loses power at its dock, and boots as it leaves. With `--age` and `--apart 1500`, the docked craft begin with disks that are 25 minutes old.
Craft that are out of touch at the end are gathered, so that all can be checked.

### Direct links

```sh
wakemap bench --craft 300 --seconds 65 --warm-up 30 --seed 51
```

A read must reflect every event before it, so [watching costs an asked craft much](waiting-events.md).
The benchmark watches 100 streams at every craft, and `--sample 1` one. Ranges are of three runs.

| | Target | New | `--sample 1` | `--age 24`, one run |
|---|---|---|---|---|
| Busiest craft, kbit/s | 40 | 37.9–**40.2** | 37.6–**40.5** | 21.3 |
| Freshness, s | 1 | 0.92–0.94 | 0.89–**1.63** | 0.91 |
| As read, s | 2 | **2.00–2.11** | 1.92–1.93 | 1.93 |
| Save, ms | 25 | **42–60** | **36–38** | **44** |
| Point query, p50, ms | 15 | **126–148** | 15–**16** | **62** |
| The same, p99 | 60 | **187–467** | **145–165** | **106** |
| 10,000 points, p50, s | 0.6 | **0.89–1.05** | **0.75–0.82** | **0.79** |
| Cores | 10 | **19.4–21.7** | **12.0–12.5** | **14.3** |
| Largest craft, MB | 160 | **197–205** | **177–179** | **187** |

The `--sample 1` runs had the join of 0.4.0, which takes 20 MB less.

`wakemap feed` sends the New York week to five craft at 13,400 to 14,500 rows a second.

### Radios

```sh
wakemap bench --craft 300 --range-km 5 --loss 0.02 --age 24 --seconds 60 --warm-up 30
```

Single runs but for the range, most on 24 cores. Targets are in brackets, and † is 0.4.0. [The commands](radio-load.md#real-craft-in-050).

| Fleet | Channel, kbit/s | Freshness, s |
|---|---|---|
| A day old | 74 (85) | 1.87 (2) |
| `--loss 0.15` | 97 (130) | 2.72 (3) |
| `--speed 10` † | 118 (130) | 1.82 (3) |
| `--off 0.25` † | 113 (130) | **12.3** (3) |
| New, from 55 s | **147–156** (140) | 1.96–**2.02** (2) |
| New, `--cold-start` | **1,112** in the worst 10 s (750) | **7.2** (5) |

| Seconds until all agree (30), after | A day old | New |
|---|---|---|
| A ten-minute partition | 11 | 21 |
| A power cut | 8 | 7 |
| One with a quarter off, 10% loss | 14 | 17 |
| A quarter lands | 9 | |
| A quarter returns | 20 † | 22 |

Flooding takes **1.6** times the load (3).

#### A shared channel

In the runs above, frames take no time and never collide. With `--kbit N`, `bench` and `chaos` put all radios on one channel of
that rate, and `bench` also reports the busiest craft's time on the air.

```sh
wakemap bench --craft 30 --range-km 5 --loss 0.1 --kbit 300 --cold-start
```

The channel has the timing of Wi-Fi HaLow on 1 MHz. A sender listens first and backs off at random, and frames that overlap at a
receiver are all lost. A broadcast goes once, a unicast up to seven times, and a radio queues 64 frames. There is no fading or
capture. [The model agrees with theory](a-channel-that-collides.md), and `benchmarks/air_model.py` uses the same one.

### 1,000 craft

`wakemap bench --fleet DIR --seconds 120 --warm-up 60` measured craft on sixteen other eight-core machines, with
direct links. In two runs every query was answered: a point in **42 and 70 ms** (p50; target 30), and **527 and 618** (500). Answers were
fresh in 3.0 s, on 65 kbit/s and 57 cores.

`--fleet` leaves simulated traffic in the fleet, and nothing else may write to it meanwhile.

### What the figures mean

| Figure | Method |
|---|---|
| Busiest craft | IP bytes in the busier direction, counted by nftables; without it, by `/metrics` |
| Channel | All that is sent within range of the worst-placed craft. |
| On the air | The share of the time for which the busiest craft sends, with preambles and link headers |
| Freshness | From when a batch was due until the last craft announced it, for sampled streams. Of craft that move, only those count that a chain of radios joins to the origin from 30 s before until 30 s after |
| Current | From a craft's start at its dock, or its meeting with others, until it announces every sampled batch that any of them had then |
| As read | The same, until an operator's answer counted it |
| Save, query | From when it was due until its reply, with any queueing |
| Memory | Resident set of forked craft; one started alone takes more |

[The method in full](benchmark-method.md).

## Release 0.6.0

What the fixes cost on direct links. `wakemap bench --craft 300 --seconds 65 --warm-up 30 --seed 51 --no-maps` ran on 0.5.0 (`b9d47c1`) and on
`5939859` alternately, three times each, on 32 cores that ran nothing else. `5939859` has most of the fixes, but not the last.

| | 0.5.0 | `5939859` |
|---|---|---|
| Busiest craft, kbit/s | 38.3, 38.2, 38.0 | 38.8, 39.5, 42.0 |
| Freshness, p99, ms | 924, 918, 916 | 947, 954, 941 |
| Save, p99, ms | 47, 44, 43 | 48, 51, 61 |
| Point query, p50, ms | 139, 135, 130 | 142, 148, 151 |
| The same, p99 | 217, 200, 186 | 262, 313, 366 |
| The same, during the cold start | 2,282, 757, 560 | 2,168, 2,985, 5,463 |
| Cores | 20.4, 19.9, 19.1 | 22.7, 23.1, 23.3 |
| Largest craft, MB | 199, 202, 199 | 200, 202, 203 |

In every run all craft agreed, 7.6 to 8.0 s after the traffic. The cost was not divided among the fixes. The runs are too short to fill
the rows that each craft now retains. Radios, partitions and old fleets were not timed.

The same command, later, on 0.5.0 and on `190e169`. The host was busy during the first pair.

| | 0.5.0 | `190e169` |
|---|---|---|
| Busiest craft, kbit/s | 38.0, 38.4, 38.5 | 41.6, 40.8, 40.7 |
| Freshness, p99, ms | 988, 931, 929 | 7,729, 1,115, 1,042 |
| Save, p99, ms | 131, 55, 53 | 6,596, 308, 237 |
| Point query, p50, ms | 1,600, 155, 149 | **10,835, 10,149, 4,978** |
| Point queries missed, of 1,750 | 0, 0, 0 | **815, 326, 31** |
| A query without its wait in the queue, p50, ms | 186, 124, 120 | 287, 183, 169 |
| Cores | 22.8, 21.9, 21.4 | 23.1, 24.5, 25.4 |

Every count was right, and all agreed within 8.2 s. That was [a cliff](bugs/queries-queue-at-a-watched-craft.md). The same again, after its fix; the host was busy during 0.5.0's first run.

| | 0.5.0 | `5a35ebf` |
|---|---|---|
| Busiest craft, kbit/s | 38.2, 38.1, 38.2 | 40.3, 40.3, 40.6 |
| Freshness by events, p99, ms | 936, 926, 919 | **1,767, 1,772, 1,757** |
| As read, p99, ms | 2,206, 1,984, 1,980 | 2,010, 2,082, 2,067 |
| Save, p99, ms | 76, 42, 44 | 53, 82, 81 |
| The same, in the first 30 s | 730, 126, 124 | **788, 997, 745** |
| Point query, p50, ms | 187, 131, 128 | 96, 132, 134 |
| The same, p99 | 2,378, 195, 188 | 224, 295, 323 |
| Point queries missed | 0, 0, 0 | 0, 0, 0 |
| Cores | 22.9, 19.2, 19.0 | 20.7, 22.4, 22.4 |
| Largest craft, MB | 201, 200, 198 | 205, 205, 206 |

The slower first half minute was not traced.

On radios, 0.5.0 and `90843c1` ran `wakemap bench --craft 300 --range-km 5 --loss 0.02 --no-maps` alternately, with
`--age 0.04 --apart 600 --ending heal --seconds 12 --warm-up 6 --seed 8104`, and with `--ending power-cut --seconds 60 --warm-up 45 --seed 8102`.
The host was busy throughout, and most in the first pair: it kept the machine's cores waiting for 146 and 390 s, and for 63 to 116 in the others.

| | 0.5.0 | `90843c1` |
|---|---|---|
| Identical after ten minutes apart, s | 21.0, 21.9, 21.1 | 21.4, 21.5, 20.9 |
| Identical after a power cut, s | 8.9, 7.9, 8.0 | **21.3**, 7.5, 8.1 |
| Busiest channel while apart, kbit/s | 73, 73, 71 | 85, 83, 84 |
| The same, in a new fleet | 164, 168, 170 | 207, 176, 176 |
| Freshness, p99, s | 2.01, 1.97, 1.95 | **32**, 2.03, 2.00 |
| Save, p99, ms | 370, 322, 317 | **22,456**, 610, 593 |
| Point query, p50, ms | 3,201, 165, 153 | **Most were missed**, 61, 23 |
| Cores | 24.7, 23.8, 23.0 | 24.7, 22.6, 20.4 |

Every count was right, also in the starved run.
