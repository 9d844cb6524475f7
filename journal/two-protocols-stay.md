# Two protocols stay

**Problem.** Radios broadcast [frames that stand alone](frames-that-stand-alone.md), and direct links pull. If frames did as well on direct links, the pulls could go: about 640 lines of Python
(`pull`, `replies`, `vectors`, `names`) and most of the 182 of `kernels/scans.pyx`. The overlay, the judgement of peers and the fragments would stay, since saves and the search for bridges need them.

**The trial** is [a patch](patches/frames-on-direct-links.patch) beside `benchmarks/radio_model.py`. The real broadcasting code sends each frame to four fixed neighbours, over the real link encryption.
Saves still go directly, since a save that waited for a beat could not stay under 100 ms. What a craft hears does not count against what it may send. It is kind to frames: they pay nothing to find their neighbours.

Fifty craft just after their start, steps of 12 bytes, a beat of 0.6 s, and the pulls from before [their repairs](bridges-and-thin-lines.md).
**Each is one run.** *Load* is what the busiest craft sends, in kbit/s, and *fresh* and *save* are the p99 in seconds. The heal follows 70 s in two halves.

| Links | | Load | Fresh | Save | Heal, s |
|---|---|---|---|---|---|
| Fast | Pulls | 21 | 0.86 | 0.01 | 1.0 |
| | Frames | 62 | 0.87 | 0.01 | 2.5 |
| | Frames, a beat of 0.25 s | 60 | 0.50 | 0.01 | |
| 15% loss, a round trip of 0.1 s | Pulls | 29 | 3.0 | 0.70 | 4.5 |
| | Frames | 65 | 3.5 | 2.4 | 5.0 |
| 40 kbit/s | Pulls | 40, which fills it | 16 | 5.1 | 38.5 |
| | Frames | 39, which fills it | Some never came | 3.3 | Not in 90 |

**Why.** On a radio one frame serves every neighbour, and a craft overhears what the others were sent. On direct links each copy is paid for, and no two neighbours of an expander hear each other.
So each step is sent about three times to each craft, against once with a pull, whose vector costs half as much as the news. Fewer neighbours would not survive faults: while the fleet was split,
the four fixed ones already left some craft cut off from their own half.

**A wrong guess.** We expected the longer beat to lower the load. It did not, since 400 bytes of news are worth a frame of their own.

**Verdict.** Pulls stay. Frames are fresher on fast links, where a second is enough already, and they fail where links are narrow. A tree for each origin, as in Plumtree, would remove the copies.
That is a third protocol, and not the radio's. We did not run 300 craft: the copies grow with the news, so the gap cannot close there.
