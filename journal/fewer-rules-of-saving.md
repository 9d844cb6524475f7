# Which rules of saving pay for their lines

These changes are not in 0.7.0. They are [a patch](patches/fewer-rules-of-saving.patch).

`replication/saving/` was to be a third smaller than the 3,753 lines of 0.6.0. It had 2,500, but only because 90 had been moved out. So it had to reach 2,412.
Its rules of safety each have a mutant that fails. That leaves the rules that only spare bytes, and we turned them off one at a time.

*Standing* is `benchmarks/air_model.py steady --kbit 300 --loss 0.1`. *Patrols* adds `--craft 180 --motion patrol --boot 12 --warm-up 30 --seconds 80`.
Each figure is one run: the busiest channel in kbit/s, and the p99 of freshness in seconds. Patrols vary widely from run to run.

| Without | Standing | Patrols | Elsewhere | Verdict |
|---|---|---|---|---|
| Nothing | 57; 9.3 | 139; 10.4 | | |
| A keeper that is a few steps behind waits for gossip | The same | The same | 16 craft on direct links: the same at 2% and 10% loss; 8.7 kbit/s for 8.1 at 15% and round trips of 0.3 s | **Dropped** |
| A spare keeper gets one long message in 30 s | 61; 10.0 | | | Kept |
| A relay asks one keeper first | | 138; 11.0 | A hub of 13 leaves sends 60 kbit/s for 46 | Kept. Ranking the keepers gained nothing, and is dropped |
| A keeper leaves a delayed save to its origin | | 142; 13.8 | | Kept |
| A keeper replays steps from a landmark | | 190; 23.2 | | Kept |
| That, and sending a save afresh before the whole | 58; 10.3 | | | Kept |

A craft also had a rule of its own for letting its old heads go. It now uses the keepers' rule, so such a head stays on its disk until the next checkpoint or read.

The other lines came from logic that was written twice: finding a fine body, following a save, reading a held head, searching for a call, counting holders, and spreading keepers over machines.

We did not drop the two hints of an image in `recovery.py`, though they are 45 lines and mention keepers. Each turns a read that would lack the craft's own batches into a wait.

## Two running copies refuse reads

This is no wait that came from voters or keepers: both copies go on saving, and every other craft answers. A read must include the batches that its craft has saved.
Either copy may have saved one a moment ago, and the other holds the same whether it has or not. So an answer from its own replica may be wrong, and only a roll call for each read could be right.
The refusal names the other copy's address, and ends within seconds of its stop.
