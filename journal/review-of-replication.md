# Reviewing replication

**Method.** A reader who wrote none of it read `replication/`, `node/storage/`, the driver, the views,
tokens and rosters, and asked of each pair of new mechanisms how it could lose, double or stall a batch.
Then came storms of three or four rounds with more cuts, an amendment every 0.3 or 2 s, checkpoints
rolled back at crashes, and a hand-over before each retirement.

## Faults that were mended

No fault was found within one mechanism. Each lay where two meet.

| Where | What went wrong | Now | Shown by |
|---|---|---|---|
| Witnesses and absorbing | A keeper that has forgotten a stream holds none of it, and from an old checkpoint it lacks the heir too. Its answer raised no doubt, so a restored craft answered reads without its saved batches, in reach of craft that knew better | The inquiry reads the answer's tombstones, as the roll call did | `test_an_old_disk_believes_keepers_that_have_forgotten_its_stream` |
| Hand-over and retirement | Later batches were still folded, and told `pending`, with "use another". A minute later the retired craft called them saved, though only its retired keepers had them | A leaving craft folds nothing, so they are `absent`. The one in flight stays `pending` | `test_hand_over.py` |
| Finishing and a second copy | A craft that learned of a greater, empty stream of its own finished and amended nothing for as long as its feed lasted. It looked too rare to mend, until one of 800 ordinary storms met it | After 15 s its feeds end, and the next opens a stream above | `test_a_feed_does_not_go_on_for_ever_below_an_empty_stream_that_a_copy_left` |
| The slowed clock and shared AIS | A report's real age was subtracted from the slowed clock. At an eighth of real speed a waiting report kept turning into a new one, and was not counted | Reports are placed in real time; waits still stretch | `test_craft_that_are_all_starved_count_each_report_once` |
| The slowed clock and discards | The same with a discard's age: it reached too far back, and discarded rows could be learned again | Both use a clock that also runs through a suspend | Reading only |
| The slowed clock and health | Ages were taken between the two clocks. After any starvation a craft showed itself behind, and all others stale, until it restarted | One clock | Reading; `test_clock.py` holds it |
| Absorbing and metrics | `wakemap_batches` fell at each absorption | It counts the absorbed | Reading |
| Amending and the timer | A model failure while relearning escaped the tick before its timer was set | It ends the craft, like any fault in a tick | Reading |

Three have one cause. "No rule of safety depends on any clock" was true of the core, but the node had
taken its clock for real time. A time from `Face.now` may be compared only with another such; an age
that comes from elsewhere belongs with `Face.real_now`.

## Found, and left

| Finding | Why it stays |
|---|---|
| A retired craft's stream gets no new keepers. Two long storms lost batches: they retired it and a keeper, wiped or retired another keeper, and rolled checkpoints back | That is three bad disks of one stream. In a real fleet, every craft in reach writes its checkpoint at a retirement |
| If an heir is lost with its origin and keepers, and from all checkpoints, a roll call never ends, even after retirements | Three bad disks again, and any answer would be wrong |
| A batch in flight when a discard arrives is not relearned | It is one batch, and stays counted. Since mended |
| If the model fails on the batch that absorbs streams, the smaller streams' rows are only counted | Refusing the batch would repeat the failure for ever |
| A missing `ledger.recent`, or damage to its last commit, looks like an old disk and not a lost one | A torn commit looks the same. It falls under the promises' one exception |
| A save that starts just after its stream was forgotten is retried until the next boot | The window is one fsync, and it costs a message every 2 s |
| A restart between hand-over and retirement lets the craft save again | The two are seconds apart. That was wrong: [it lost rows](interrupted-retirement.md) |

Read without a finding: the advances in the ledger, the journal's laps and torn pages, feed tables across
absorptions, fences, landmarks, reused slots, partial snapshots, tokens, and the one-machine rule.

## Size

The aim was 500 lines fewer. Tidying removed about 40, and the mends added about 35. No name is unused,
and no run of four lines is repeated to the letter. Some 70 rules of saving each have a scenario that fails without
them (`mutants.py`), so the rest could shrink only by giving up behaviour:

| Could go | Lines, about | At the price of |
|---|---|---|
| Landmarks and heard steps | 200 | Catching up on radios |
| Closing, absorbing and finishing | 350 | Streams without a bound |
| Lanes of pulls | 40 | Half of a slow link |
| Short forms of letters | 80 | The cost of saves on radios |

Written once now: tables of newest entries, silence, resignations on cards, and the dispatch of messages.
A card lost its unused field. `Notice`, `State`, *witness* and *round* each had two meanings in the package,
and have one. About 60 constants got a reason. Those were worked out from the code, and are not
measurements; most of the radios' tuning constants still have only [their journal](broadcast.md).

| Not done | Why |
|---|---|
| One fragmenter | They share only the joining of pieces. On a link the receiver fetches a window at a time; on the air nobody asks, and pieces of several sendings add up |
| Each part given only what it uses | It would add about 100 lines of constructors, against the greater need |
| Splitting `registers.py` into summaries, notes and the codec | It has three jobs and should be split, but that saves no line |
| *Publish*, `Part`, `Piece` and `Batch` | Each has one meaning within `replication/`, but for `frames.Part`, and another in `model/` or `admin/` |
