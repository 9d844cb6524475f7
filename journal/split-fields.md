# The thirteenth field, and patterns in several places

**Problem.** `fields12` sometimes listed 13 patterns, once at the end of a five-minute benchmark, and
young fleets listed 11. On the New York week, one pattern could hold stretches in different rivers.

All figures replay recorded bodies, so each option saw the same input. The learners were those of
411d302. The sets are: ten `fields12` worlds of 300 craft (seeds 1 to 10), one of 1,000 (seed 1), up
to 56 worlds of 22 kinds (seeds 1 to 3), and New York with 3, 30 and 300 craft on three splits. The
maps of one world are not independent, so differences of a few counts are noise.

## What was wrong

We expected a small spurious group. Labelling each piece with its true field showed three causes.

| Seen | Total score against the true grouping's | Cause |
|---|---|---|
| 13, a field in two large parts | 50 to 260 nats lower | The search. Where two fields coincide, one part took in a patch of the other field. The patch conflicts with the second part, so they cannot merge |
| 11 | About equal | The scores. Head-to-tail links between the two fields replaced their conflicts |
| 13, one of 1 to 5 pieces | Not measured | A slow field's last sector, mostly in a corner of the area, has no friends. Not mended |

## The search

| Option | Result | Kept |
|---|---|---|
| Move whole subgroups from an earlier level, then merge | Mended 5 of 19 wrong maps; 9 with trial merges. The patch is several subgroups, which hold each other | No |
| More doubt on every mean (256 or 1,024 in place of 48) | More splits: 7 and 16 of 43 maps at 1,000 craft, against 6 | No |
| Doubt that grows with the smaller group | Wrong maps at 1,000 craft fell from 15 of 43 to 6, and 7 to 10 sweeps do the work of 16. Little change at 300 | Yes |
| Doubt that grows with a group's outer links | The same, within noise | No |
| Try two groups as one, with their conflicting pieces set free | Splits fell from 9 to 1 of 43 at 1,000 craft, and from 47 to 19 of 539 at 300 | Yes |
| The same, freeing each side in turn | 1 and 17, for two trials in place of one | No |
| The same, without uniting the two groups first | Mended 3 of 33, against 20 | No |
| At the end, cut every group into its connected parts | Splits rose from 19 to 38 | No |

On pieces drawn straight from the fields of 98 worlds, with no learner, the trials mended 8 of the
10 splits. A trial costs about half a grouping. It ran in 12% of the maps at 300 craft, and 0.37 times
a map at 1,000.

Two of our own mistakes are worth knowing. The freed pieces at first formed one group though they lay
apart, which made exactly the scattered patterns that we were trying to remove. And the trial's groups
were named in the order of their links, which depends on history: a replay against a new `Fuser` caught
it, the seeded tests did not, and `test_grouping.py` now covers that path.

## Corners

*Apart* is the share of listed rows in New York whose cells lie more than 500 m from their pattern's
heaviest connected stretch.

| Option | Apart | Patterns | Held-out nats |
|---|---|---|---|
| 411d302 | 0.170 | 59 | -4.602 |
| New merging order alone | 0.151 | 62 | -4.586 |
| Reach of 24 or 40 in place of 64 | 0.163 | 62 | -4.606, -4.598 |
| Gaps cost 12 times as much | 0.111 | 72 | -4.593 |
| No corners | 0.098 | 83 | -4.597 |
| No corner if both flows go straight on | 0.133 | 72 | -4.584 |
| The next, unless the piece that goes on is a friend of both | 0.105 | 79 | -4.605 |
| **No corner if either flow goes straight on**, with the trials | **0.098** | 81 | -4.593 |

We had blamed the long reach, and it was the corners: in a harbour, some piece always begins where
another ends. Costly gaps split simulated lanes (66 maps with too many patterns, against 44), and
without corners a real bend breaks a lane. The chosen rule also ended the maps with 11 fields. It has
a price: those links had glued fields across changes of speed, so it made more splits, which the
trials have to mend. And New York now lists 81 patterns for 59, with 2% more of all rows as `other`.

## Before and after

| | 411d302 | After |
|---|---|---|
| `fields12`, 300 craft, 486 maps from 20 s on: too many, too few | 29, 4 | 17, 0 |
| 52 other worlds at three times: exact sets of 156 | 131 | 129 |
| Their mean adjusted Rand index, and RMSE in m/s | 0.975, 0.150 | 0.973, 0.141 |
| Ids that left the list between maps, all worlds; ids that stopped resolving | 214; 3 | 197; 2 |
| Seed 207, the benchmark's, not tuned on: wrong maps of 60; the last of them | 14; at 300 s | 10; at 140 s |
| 22 kinds on unseen seed 305: exact sets; right counts of 330 | 19; 280 | 18; 272 |
| Their mean index, and RMSE | 0.980, 0.121 | 0.980, 0.112 |

So fields and New York gain, and the other kinds lose a little in exact sets and gain in RMSE.
On seed 305 the corner rule is the cause of the extra patterns in `untracked`, `spread` and `harbour`,
and not in `narrow`. Sparing corners whose onward piece is a friend of both won back no exact set.

Single worlds move both ways. The RMSE of `uneven` seed 3 fell from 0.23 to 0.07, and that of `forks`
seed 2 rose from 0.1 to 0.7 at two of three times. On `fields12` with 1,000 craft and seed 11, at 19 to
24 s, half of the maps list 13 to 15 where half listed 10 or 11 before: that is no gain.

## Why four worlds of 48 stay split

No search can mend them: in all four, the wrong grouping scores higher than the true one.

| Seed of `test_grouping.py` | 11 | 32 | 37 | 40 |
|---|---|---|---|---|
| Nats by which it does | 2,068 | 419 | 1,947 | 2,043 |

In each, a large group holds over a hundred pieces of each of two fields, whose links are positive because their velocities agree there. Forbidding two pieces of one craft on one water to be one flow would part them, but
a lane's slices and odd vessels are such pieces too. It was not tried.
