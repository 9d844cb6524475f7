# Several calls in flight, and no call ever moves

## The problem

With one call at a time, a feed saves one batch for each round trip. On a slow radio that trip takes up to ten seconds, and a sensor makes a batch
every second. So a feed has up to 32 calls in flight, and one save covers all that wait. [The client's other rules](client-retries.md) stay.

A window makes a new case. If call k is invalid, the calls behind it wait for a number that will never come.

## Options

| Option | Verdict |
|---|---|
| Fill the gap with the next fresh batch | Not built. There may be none, and the feed's ledger would hold two batches under one call |
| The craft marks that refusal, and the client sends those batches on a new feed | **Built, and wrong.** See below |
| An invalid call uses up its number | Not built. The interface says that the number stays free |
| **The call keeps its number, and tells the craft to skip the gap** (`?skip=true`) | Chosen. The craft folds it as a guest, at the price of one small piece |

After an invalid batch the window starts from one again, so a run of bad rows costs one gap and not one for each.

## Two doubles that were my own

Both had one cause. I still thought of `refused` as a kind of `absent`: a promise about the call. It is only about the attempt.

1. To spare pieces, the first client moved batches that had *only* been refused off a feed that had ended. `wakemap chaos` has a sensor that repeats old calls,
   and five of its first thirteen scenarios then showed one batch saved by two calls.
2. The second moved only calls that the feed's own boot had refused for a gap, since that boot can never fold them. But a boot takes a new name after
   a mend, and its old feeds' calls are then guests. In `disks-in-turn` a duplicate that was still queued was folded one second after the refusal.

So the rule has no exception now: a batch has one call. A test holds the client to that.

Pieces are spared another way. While a call is being refused, no later batch gets a number. A live sensor whose craft reboots then costs one guest, and a
file at most 32. Only the first call is retried meanwhile, or a craft that is down would get 128 calls a second.

## Smaller choices

- **The reply that opens a feed states the window.** A craft of 0.6.0 calls a number out of turn invalid, which would drop good rows during an upgrade. It states none, and so gets one call at a time.
- **A call is in doubt after 15 s of silence, not 2.** The craft says `pending` by itself, and a new feed no longer brings new keepers.
