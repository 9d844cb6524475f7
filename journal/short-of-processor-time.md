# Gossip on a craft that is short of processor time

## The problem

1,000 craft on 32 cores did not recover from their cold start. At 2acd36d, 70 to 110 s in, the fleet
saved 127,000 of 200,000 measurements a second and refused 19,276 batches. Yet the same craft needed
about 30 cores once warm on larger machines, which is near what they had.

The pace of gossip explains a part. A craft took slow replies for a slow link, and then pulled ten times
a second in place of about three. On a slow radio that is right. When the replies are slow because the
processors are full, each extra pull makes them slower.

## Options

A craft can tell the two apart, since only a lack of processor time makes its own ticks late. It now
keeps a slow mean of that lateness, and waits ten times as long between ticks, up to 0.5 s. One long
pause moves the mean by 15 ms at most, so a craft that is resumed catches up about as fast as before.

The test bed was 370 craft on five cores, with a sixth for the harness: too many, on purpose. Each row
is `wakemap bench --craft 370 --seconds 80 --warm-up 50 --operators 2 --sample 10`, in turn, while other
work ran on the machine's other cores. Every count was right.

| Seed | Pace | Refused, cold | Refused, warm | Save p50, p99, warm, ms | Freshness p50, warm, s | Point queries missed, of 150 |
|---|---|---|---|---|---|---|
| 14 | As before | 1,205 | 404 | 6,565, 30,689 | 7.7 | 117 |
| 14 | **Slower when late** | 652 | 22 | 163, 673 | 1.9 | 51 |
| 15 | As before | 965 | 102 | 258, 1,657 | 1.8 | 88 |
| 15 | **Slower when late** | 519 | 32 | 194, 812 | 2.2 | 83 |
| 15 | As before | 932 | 142 | 742, 8,696 | 2.6 | 45 |
| 15 | **Slower when late**, with other work on its cores at the end | 243 | 141 | 138, 2,393 | 2.3 | 22 |

It refuses half as much in the cold start, and saves sooner in every pair. Freshness is not clearly
better, and the machine stays full. With 270 craft, which fit, one pair was mixed: 4 refusals against 206
when cold, but a p99 freshness of 2.6 against 1.5 s once warm, in a spell when the same work cost 13% more
CPU. The factor of ten and the limit were not tuned.

The price is that failures are counted in ticks, so a starved craft takes up to 3.5 s to give up on a
dead neighbour, where it took 0.7 s. No rule of safety depends on that. We also feared a slower start after a
power cut, but in one pair of `wakemap chaos power-cut --craft 300` on 16 busy cores the last craft answered after
17.4 s, against 21.7 s before.

A second idea was to spare the benchmark its cold start: `--ramp` switches the sensors on one by one, as
a harbour would. It changes no craft. [The runs of 1,000](many-craft-on-one-machine.md) use both.
