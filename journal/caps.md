# Every cap, and what reaches it

[A cap on pages lost saved batches](pages-for-good.md), because we had asked only how soon boots would reach it. So we went through the others.
Times are calculated for a batch a second and 18 boots a day. `lab/dst/caps.py` names those that storms shrink, beside the window and the pieces.

## Caps on what a batch needs

| Cap | Plain use that reaches it | What happens |
|---|---|---|
| A head's links weigh 432 | 48 boots | The oldest are sealed into a page |
| A link weighs 288 | 17 minutes on an old feed; 280 feeds of uneven lengths | The boot takes a new name. Its feeds keep their order |
| 256 kB of pages and pieces in the ledger | Two days among 300 | They move to [the shelf](no-head-without-its-pages.md) |
| 1,024 pieces | A week | The oldest go, but none that is [awaited](what-a-disk-awaits.md), or of a craft that has two heads, calls the roll, or is retired and not accounted for |
| 1,024 single guests, shared among feeds | 17 minutes on an old feed | The same. Their blocks stay |
| 4,096 pieces of a craft's guests that must stay | An hour on an old feed, while some craft is away | `refused`, with the advice to open a new feed; but not a feed's first 32 in each boot, or a repeat that skips |
| 32,768 and 36,864 pieces of a craft that must stay | Eight hours of repeats; three years of a roll call | All guests are `refused`, and then all batches. The reply names the craft that are awaited |
| A mend opens shared pages up to 256 links | Never alone: older pieces are gone by then | It waits |
| 512 unfinished streams beside a fork | A month of a fork that cannot be mended | Rounds are finished beside it |
| 32,768 rounds that a lost disk skips; 1,024 for a copy | Neighbours that were laid up for five years; two months, with a copy as old | [`finished` is early](bugs/lost-disk-saves-in-a-finished-round.md). Counts stay exact |
| Four million rounds | Over 1,000 lost or moved disks, and a million boots | The craft must be replaced |
| A message of 2.4 MB | A mend of two weeks on an old feed, all of it hidden from the other history | Its pages go ahead, in shares of up to 1 MB |
| 131,071 heads and cards | None: a fleet has at most 10,000 craft | Further ones are dropped |

None of these can keep rows off the map. A cap of 4,096 awaited pieces could, until [they moved to the shelf](no-head-without-its-pages.md).

## Caps that refuse

| Cap | What happens |
|---|---|
| 64 calls wait for a save | The one furthest from its turn is `refused` |
| 256 calls await their answer; 256 feeds are being opened | `pending`; `refused` |
| 32 new numbers on a retired craft's feed | `refused`, unless they skip |

## Caps that cost only time

| Cap | What is done again |
|---|---|
| 64 steps and 48 landmarks of a stream; 8 saves that a keeper has missed | The whole head is sent |
| 32 saves of a head, 512 batches of a learner, 65,536 logged steps, 16 MiB of a journal file | They are written whole, to a checkpoint or to the database |
| 32 names in a question, 512 pieces and 512 other names on a card, 16 kB in a reply | The rest take their turn |
| 4,096 dropped versions; 1,024 calls vouched for; 256 keepers' counts; 64 bequests | One more round trip or write |
| Parcels, parts of letters, neighbours, paths and askers | The sender repeats |
| 4,096 places of calls, names of a boot, and feeds that were told to move | A reply has no `n`; an old feed's order is not enforced; one more `pending` |
| 256 old feeds' gaps and first guests | A weak hint of an image is forgotten; a few more pieces stay single |

## Without a cap

Pages [cannot have one](what-a-disk-awaits.md#what-cannot-be-had). A ledger's list of bequests grows by a few bytes for each hand-over that the craft takes, and it keeps their pieces until no hand-over is open.
