# Three ways in which a fault test could fail by chance

**Found** by running the scenarios on overloaded cores, and by reading them for fixed sleeps and races. In each case the product had kept its promises.

| How it showed | Cause | Fix |
|---|---|---|
| `images-of-most` lost a batch | It held the inputs, slept for 11 s, and cut the power. A sensor that was behind saved a batch at that moment, on three disks that were then all rolled back. `restore` had the same sleep | Both first wait until the held sensors have settled every batch. If that takes over a minute, the run fails |
| In `images-of-most`, reads from before the rollback lacked 22 batches | A craft had finished its early rounds, and its image then began a stream in one of them, as [the one exception](../../docs/promises.md#the-one-exception) allows. The checker took every `finished`, however early, to name that stream | An answer from before an image need not hold a stream that nobody named until after it. Without an image it still must |
| Not seen: `restarts` could end in `FileNotFoundError` | It adds up the files of running craft, which replace a canary at each commit. `many-cuts` had been mended alone | Both use one function |

No limit, workload or seed changed. The sleeps are still there, after the wait.

**Tests.** In `tests/lab/test_chaos_checker.py`, "an image saves into a round that was finished" fails without the second fix, and three doctored forms of it are still caught. The record that showed it now passes. The other two are races within scenarios, and have no test of their own.
