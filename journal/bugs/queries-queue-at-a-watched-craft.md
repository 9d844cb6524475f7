# Queries queued without bound at a craft that is watched

**Found by** the benchmark, as it timed the other fixes. With 300 new craft on 32 cores, a point query took 5 to 11 s (p50), and up to
815 of 1,750 got no answer. 0.5.0 took 0.15 s.

**The wrong guess** was that the new model of time had made the fuse several times dearer. A replay of 300 craft's bodies, with half of them
changed between reads, showed otherwise. Times are ms of CPU under a profiler, on a busy host.

| | Fuse | List | Point |
|---|---|---|---|
| 0.5.0 | 110 | 18 | 84 |
| `9b563dd` | 131 | 22 | 88 |

Finding each component's watchers takes 13 of the 21 ms more. An eighth more work cannot make a query fifty times slower, unless it crosses a cliff.

**Cause.** A read reflects every event before it, so a watched craft fuses for each read. An operator asks every 200 ms, and waits for each answer.
If a fuse takes longer, the queue only grows. [Events were to wait](../waiting-events.md) in that case, but the rule went by the fuse's CPU time.
A fuse also waits for a processor, and for the event loop, which shares its interpreter. So between about 130 and 200 ms of CPU, reads
fell behind and the rule never fired. 0.5.0 stood just below that band, and fell into it whenever its host was busy (p50 of 1.6 s in one
run, and 3.2 s on radios).

**Fix.** The rule goes by the clock, and fires at 160 ms, which leaves 40 for the rest of a call.

| Weighed | Why not |
|---|---|
| Win back the 13 ms | It moves the cliff, and a slower computer is still beyond it |
| Wait while the fusing thread is busy nine tenths of the time | A caller who asks without a pause would make all events late, however small the fleet |

**Test.** `test_a_watched_craft_keeps_up_with_a_reader_when_its_fuses_wait_for_a_processor`, in which a fuse takes 210 ms and no CPU.

**Cost.** At 300 new craft on one machine, the asked craft now go in and out of waiting, so the last event of a batch comes after 1.8 s,
and not 0.9. Answers are as fresh as they were. [The figures](../results.md#release-060).
