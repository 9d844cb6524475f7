# The margins of a young map's velocities

Two faults were on the list. In a young map with a tide, the 95% regions of `mean_cov` held only 88 to 91% of the true means. And on a narrow radio a young fleet erred more than it had to, and nobody had asked whether its margins said so.

## The tide was worse than the list said

The 88 to 91% came from worlds that were scored at 200 s. We recorded ten worlds of the kind `tide`, on six craft, at several ages. The regions held 84% at 200 s, and **38% at ten minutes**. Patrols that had flown for hours held 43 to 100%, by the state of the tide.
The errors were all along the course, and had three causes.

1. **The change went unnoticed.** A pattern's speed is corrected only if its own pulses gain 4 nats. With 25 vessels in sight that takes a change of about 6%. At ten minutes all eight patterns were 4 to 6% fast, and almost none was corrected. An uncorrected pattern also got no variance.
2. **Haste passed for a slope.** All vessels gather speed, which within a track looks like a field that is faster ahead. That haste was taken out only at 4 nats, and a pattern of 120 s has about 2. Over a lane of 8 km the false slope is a tenth of the speed. Where it was taken out, its doubt was not added.
3. **A patrol's last look passed for the present.** Water that was last seen half an hour ago kept that speed, and that certainty.

## What was changed

- Haste is believed in part from -0.5 nats, and wholly from 2. Its mean is taken out, and its variance goes into the field's.
- A pattern whose rows are under ten minutes old on average, and which has no correction, is carried on by its haste. At 200 s haste tells the change four times as precisely as the pulses do.
- The patterns' pulses are tested together, each for at most 2 nats and in either direction, since a real current slows one way and speeds up the other. If they show a change, each pattern is corrected without evidence of its own.
- A pattern whose `drift` is beyond chance gets variance for the time that its pieces have gone unseen. That is moved from its vessels' spread, so `cov` hardly changes.

These are the shares that the regions held, on the worlds of development (seeds from 183020).

| Age, s | 60 | 120 | 200 | 300 | 400 | 600 |
|---|---|---|---|---|---|---|
| Before | 0.94 | 0.89 | 0.84 | 0.76 | 0.61 | 0.38 |
| Haste alone, believed from 0.5 to 4 nats | 0.95 | 0.92 | 0.93 | 0.95 | 0.98 | 0.98 |
| Believed from -0.5 to 2, and the pulses pooled | 0.95 | 0.94 | 0.95 | 0.96 | 0.97 | 0.91 |
| **That, and a pooled change is not taken to be slight** | 0.95 | 0.94 | 0.95 | 0.96 | 0.98 | 0.97 |
| RMSE before, m/s | 0.45 | 0.36 | 0.33 | 0.33 | 0.36 | 0.46 |
| RMSE now | 0.45 | 0.32 | 0.27 | 0.23 | 0.22 | 0.24 |

Two worlds of eight patrols were scored at each of five hours. Their worst hour held 0.43, and now 0.97. Pooling mends the first hour, where it also takes the RMSE from 0.55 to 0.21 m/s. The variance of unseen time mends the later ones.
It is cautious: at slack water all of the means lie in the regions, and those can be over twice as wide as before.

**Ten fresh worlds** (from 183200) were scored once. The regions held 0.98, 0.97, 0.97, 0.98 and 0.99 at 60, 120, 200, 300 and 600 s. The worst world held 0.90 at one age. Their median deviation is 0.22 to 0.28 m/s, for errors of 0.20 to 0.34.

**Without a tide nothing is wider.** In 16 worlds of 30 craft the median deviation was 0.195 m/s before and after. In ten small ones it was 0.214 and 0.214 at 120 s, and 0.179 and 0.180 at 300 s. Patrols in still water kept 0.126, 0.120 and 0.118.

### What failed

- **Telling a tide by `drift` alone.** After one hour of patrols it reads 0.03, where a thin lane has as much by chance. The regions held 0.70 to 0.74.
- **Choosing a pooled change's size by its evidence.** The prior of 2% then won, and shrank a true 5% to 3.4%. That is the 0.91 above.
- **Doubling the doubt about the slope** gained 0.003, and widened every tidal region. It was left out.
- **One haste for the whole fleet** would be the surest test. It needs every pattern's field to be solved for one point, so it was not built.

One world of eight patrols in still water holds only 0.87, before and after. We think that is the simulator: its 45 vessels to a lane come round again under new ids, with the same speeds, so their mean never reaches the lane's. [A later trial](two-harbours-and-a-patrol.md#the-patrol-whose-means-held-87) confirmed that.

## A narrow radio

A budget of 1.5 bytes a second holds most cells back. The field is solved from those that came, and weighs them by what they state, so it should know that it knows less. It does, and nothing had to be mended.
These are 24 fresh worlds of 20 kinds (from 183210), on six craft at five minutes.

| | Every cell | A narrow radio |
|---|---|---|
| RMSE, m/s | 0.204 | 0.245 |
| The median deviation of `mean_cov`, m/s | 0.183 | 0.234 |
| True means within its 95% region | 0.965 | **0.980** |
| The same in the worst world | 0.864 | 0.917 |
| Vessels within the 95% region of `cov` | 0.955 | **0.961** |

`tests/model/test_young_maps.py` holds both margins, their widths and the errors.
