# Why flooding is only 1.6 times heavier

**Problem.** On radios, wakemap was to be three times lighter than flooding. It is not.

| 300 craft, a day old, 5 km, 2% loss | Wakemap | Flooding | Ratio |
|---|---|---|---|
| Real craft: busiest channel, kbit/s | 72 | 114 | 1.6 |
| Freshness p99, s | 1.78 | 1.17 | |
| Cores | 13.3 | 16.7 | |
| Modelled for 0.4.0: a day old; new | 69; 136 | 108; 357 | 1.6; 2.6 |

The real run is one of `wakemap bench --craft 300 --rivals --range-km 5 --loss 0.02 --age 24 --seconds 45
--warm-up 25 --operators 0 --no-maps --seed 8201`, with the traffic of world seed 1 and without the pull rival.

**The rival is fair.** Every craft passes on every new step once, which is what flooding means. It is not
crippled: it has no limit on its load, refused nothing, and is the fresher. It also has all of wakemap's
frames, names and saves. That is generous, but leaves relaying as the only difference.

**The cause is that relaying is a small part of the load.** Headers, vectors and saves take
[51 kbit/s](radio-load.md#roofline-and-what-each-change-gained) in both. So wakemap spends about 21 on
steps, and flooding 63: three times as much. Even if relaying were free, the ratio would be 114 to 51, or 2.2.
Each saving in the size of a step helps the rival more than us.

| Another rival | Why not |
|---|---|
| Floods raw batches | Each of 19 senders would send 7.7 Mbit/s. It shows what statistics gain, which the rivals on direct links already do |
| Sends a frame for each step | It would pass the target by headers that nobody would send |

So the target is given up, and the rival stays as it is.
