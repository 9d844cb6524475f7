# Seven ways in which a fault test could fail by chance

**Found** by running the scenarios on overloaded cores, and by reading them for fixed sleeps and races. In each case the product had kept its promises.

| How it showed | Cause | Fix |
|---|---|---|
| `images-of-most` lost a batch | It held the inputs, slept for 11 s, and cut the power. A sensor that was behind saved a batch at that moment, on three disks that were then all rolled back. `restore` had the same sleep | Both first wait until the held sensors have settled every batch. If that takes over a minute, the run fails |
| In `images-of-most`, reads from before the rollback lacked 22 batches | A craft had finished its early rounds, and its image then began a stream in one of them, as [the one exception](../../docs/promises.md#the-one-exception) allows. The checker took every `finished`, however early, to name that stream | An answer from before an image need not hold a stream that nobody named until after it. Without an image it still must |
| Not seen: `restarts` could end in `FileNotFoundError` | It adds up the files of running craft, which replace a canary at each commit. `many-cuts` had been mended alone | Both use one function |
| "Longest save beside a slow craft: never", in `full-disk`, and the same beside a death in `tour` | The simulated sensors had stalled, and offered those craft nothing within the span. The shortest span is 3 s, and on busy cores offers were up to 2.6 s apart | A craft that was offered nothing is timed by its next batch |
| Under a load of 250 on 32 cores, sensors offered nothing for up to 97 s | Their process also summed the saved rows for the checker. That took 0.17 of a core, where a craft takes 0.05, so it was the likeliest to starve. A first guess, that the recorder held them up, was wrong: it never trailed by over 0.4 s | The last 20,000 batches are summed after the end. With 3,000, `restarts` outran them on a full machine: the sensors stalled for up to 15 s at a time, and a craft that answered after 19 s first saved after 62. `overload` and `starved` are as before, since there it would raise the load. This was not run again under such a load |
| Not seen: with `--lost 1`, a slow boot beside a lost craft would fail the run | After 10 s two craft were silent, so neither was written off. Boots took up to 8 s on busy cores | While too many are silent, it waits for the usual minute |
| In the whole suite on a full machine, `quarter-off` "did not agree within 30 s", but after 44.6 | Its clock began when the sensors were held. One craft, whose reads took 1 to 4 s, saved its backlog until 37.8 s. All agreed 6.8 s after that | A pause counts from the last save, as the promise and the end of every run do. A backlog gets at most a minute. This is later than before by the backlog's time, which no promise had put within the 30 s |

No tolerance or seed changed, nor the limit of any promise. The sleeps are still there, after the wait.

**Tests.** In `tests/lab/test_chaos_checker.py`, "an image saves into a round that was finished" fails without the second fix, and three doctored forms of it are still caught. The record that showed it now passes. "No batch is offered beside a slow craft" is the fourth's. The others are races within scenarios, and have no test of their own.

**How near runs come to their limits,** on cores with two to eight times too much work:

| Limit | Runs | Nearest |
|---|---|---|
| The sums of vessel time and velocity | 44 | 37% of the tolerance. `starved` took 77% before [its bug](moored-vessels-redate-a-late-batch.md) was fixed, and 6% in five runs since |
| Settling within 10 s, in `tests/independent` | 8 | 7.0 s, of which 6 are the product's timer |
| A read within 8 s during a calm, there | 8 | 2.0 s |
