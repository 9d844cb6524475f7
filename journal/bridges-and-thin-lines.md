# Bridges and thin lines

**Problem.** Three kinds of direct links missed the 30 s: [two sites on one line of 64 kbit/s](bugs/thin-bridge-collapses.md), [deep trees that lose 15%](bugs/lossy-links-agree-late.md),
and [links that the traffic nearly fills](what-a-link-can-carry.md#links-that-traffic-nearly-fills). [The radio's protocol does worse there](two-protocols-stay.md).
We counted the bytes offered to the line every two seconds, and followed the last register of a tree hop by hop.

**The first two are mended, and the third is not.** The source grew by 200 lines.

## Causes

The two ask for opposite things. On the line all links have the same news, and should go one at a time. In a tree each has its own, and none should wait. Both had been told apart by guesses about rates.
A pull already shows what its sender has, so a craft now goes by that (`spread/bridges.py`).

| Where | Cause | Now |
|---|---|---|
| Line | Eighteen links and more fetched the same 13 kB. It was offered seven times its rate, also long after the heal | One distant link at a time may bring the wholes of a lane. The others bring steps and cards |
| Line | A fetch was repeated after 4 s at most, while its answer waited 10 s in two queues | A repeat brings only a reminder, which follows the burst through the queue and so proves its loss |
| Line | The sender chose the first window, of four fragments or more | The pull says it. A distant link that was never measured gets two |
| Tree | A near link of a craft with far ones was pulled by lanes, in turn, and retried at their pace | Any bridge is pulled out of turn, and a link's timeout follows its own round trips |
| Tree | Jitter made a few intervals long, so the window was two. On a short narrow link it was one, and each loss cost a timeout | A bridge's window is at least four, and that of 128 kbit/s |
| Tree | A link of 2 s counted as near until its second sample, so its first reply had no spares | The first sample counts |
| Tree | A whole was held back, since "another neighbour has the steps" | Not on a long bridge |
| Hub | It took itself for narrow, and added a link every 12 s | A link with news of its own is added at once |

## Results

Seconds to agree, in the simulation, on twelve seeds that nothing was tuned on. The trees and hubs have 30 craft, 14 of them busy, wholes of 11 kB, 15% loss on every link, round trips of up to 2 s, jitter on half, and 128 kbit/s on all or a third.

| | Before: mean (range) | Now |
|---|---|---|
| Two sites on one line of 64 kbit/s | 53 (40 to 77) | 17 (14 to 20) |
| Trees | 32 (20 to 40) | 19 (10 to 27) |
| Hubs | 21 (14 to 32) | 15 (10 to 18) |
| A hub of twelve on 128 kbit/s and 1 s, whose leaves have the same news by threes | 19 (17 to 24) | **22** (16 to 24) |

In `benchmarks/radio_model.py`, with 50 craft unless said, one run each:

| | Before | Now |
|---|---|---|
| Fast links: busiest craft, kbit/s; freshness p99; save p99; heal | 21.2; 0.86 s; 0.01 s; 1.0 s | 20.9; 0.85 s; 0.01 s; 1.0 s |
| 15% loss and 0.1 s: the same | 28.5; 3.0 s; 0.70 s; 4.5 s | 28.2; 3.1 s; 0.69 s; 4.0 s |
| 40 kbit/s: freshness p99 just after the start | 16 s | 8 and 11 s, on two seeds |
| Its heal | 38.5 s | **30 and 42 s** |
| 120 craft on 60 kbit/s: the heal, to the next 3 s | 51 s | **39 s** |

What each rule gains by itself, as the mean of eight seeds on the line. They were taken out of late drafts, which had 17 to 20 s.

| Without | Seconds |
|---|---|
| One link at a time for wholes | 56 |
| The small first window | 28 |
| Reminders for repeated fetches | 26 |

The rules for trees were only measured on top of each other: 32 s at first; 27 with bridges out of turn; 25 with their least window; 23 with the window in the pull; 19 with a window of at least four and the present rule for doubt.

## What failed

| Trial | Result |
|---|---|
| Giving up a reply while an older one is coming | 27 to 33 s on the line. Each had already sent its first window |
| The first asker that is ahead in a register becomes its bridge | Every craft of a site then has one, and on full links two thirds of the steps came twice |
| A bridge is any asker that is alone ahead in *some* register | In a fleet that lags, nearly all are. Links rose from 6 to 11 |
| Doubting a bridge by the bytes that were held already | Saves push the same steps, so leaves doubted their only link |
| Calling a radio narrow only if hardly any two fragments come close | Truly narrow ones were known too late, and healed in over 42 s |
| A window of twice what has come; keeping the least round trip through an outage | No gain once the rest was there |
| Letting a link that was held back wait for its turn | A reply in another lane cleared its claim, and two pinned tangles never agreed. It is now pulled as soon as it may be |
| Pulling only bridges out of turn, and no longer any guest whose turn is late | Two of 237 fresh tangles took 32 and 48 s, where they had taken 11. With that rule back they take 22 and 8. The results above are from before that, but the line still takes 16 s |

## Two regressions

**Tangle 88433 took 32 s, and its radios were innocent.** A link gave up its turn for wholes as its pull left. If that was lost, the others waited for it, and nothing repeated it.
The turn now ends with the reply. Of ten runs on that tangle's links, the two late ones went from 32 and 42 s to 12 each, and the rest did not change. One of six on the shared line went from 15 s to 19.

**An overloaded bridge of 24 kbit/s took 57 to 110 s,** where it had taken 45 to 71. A bridge's least window is more than its queue holds.
Once sixteen intervals in a row show under 64 kbit/s, a bridge now loses that window (57 to 64 s) and its spares (47 to 61). These are six seeds.

## Open: full links

At 120 craft the links are 75 to 80% busy, and the wholes that are needed take 3.1 of their 7.5 kB/s. The first six seconds go mostly to pings and handshakes. The last ten are a tail of a few craft.
Among 50, wider windows, longer replies, longer trails and more patience with missing steps each left the heal at 33 to 42 s.

So fewer bytes must cross, and that means *leaps*. For a standing craft, ten minutes are 90 bytes as a leap and 2,400 as a whole. A reply could leap to the stream's newest landmark, from which the log always has the steps;
that would also end the cascades of wholes. It is not built. Every direct craft would have to keep landmarks. And this model cannot show the gain: its bodies are counters, and its fleet parts after 27 batches, before its first landmark.

### A second attempt

The case of 120 had never run as a test, and had come to take 68 s. [A few craft were jammed](bugs/narrow-link-jams-itself.md) before the heal began.
For the rest, we forked one warmed fleet of 50 at the heal, and tried rules. One craft's last stream moves the total by 4 s either way, so the table also has the mean of the streams that a craft lacks after 22 s.

| Each on top of the last, but for the last three | Seconds, to the next 2 | Lacked |
|---|---|---|
| Before | 36 | 2.5 |
| Timeouts allow for the queue that long messages make, before a reply has shown it | 32 | 1.8 |
| A craft takes on only 1.6 s of wholes, and its other askers go elsewhere | 28 | 1.7 |
| More patience with missing steps, and trails of 3% for 10 | 30 | 0.8 |
| Two fragments of each reply on their way | 28 | 0.9 |
| Dropped: the sender paces its fragments | 36 | 3.6 |
| Dropped: replies half as long again | 32 | 1.7 |
| Dropped: [logs of 192 steps, which can undo a settling](patches/longer-logs.patch) | 40 | 6.1 |

We had expected most of the last, but this model's 85 steps are as long as its whole.

| `benchmarks/radio_model.py --fault split`, one run each | Before | After |
|---|---|---|
| 50 craft on 40 kbit/s | 35 s | 28.5 s, and 26 on a fresh seed |
| 120 on 60 | 68.5 s | **40 s** |
| The same with `--stop`, which is what is promised | Not run | **33 s** |
| Their freshness while apart, median; p99 | 14; 41 s | 8; 26 s |
| The same just after their start | 11; 20 s | 14; 30 s |

The links do not forbid 30 s. Each of the 120 needs 60 wholes of 1,224 bytes, which take 10 s of its link, or 17 s of what saves and steps leave.
