# "Every craft" was an earlier fleet

Two independent models that tested saving found these. In each, one lost disk let a craft answer with 1 of its 21 saved batches, and a saved batch's token got 410.

| Trigger | Cause | Fix |
|---|---|---|
| Its two keepers are retired and hand over, and it hears the roster that shuts them out before it hears their heirs | The heirs' answers from before the hand-over still counted | It calls the roll again, unless it has seen that hand-over on a card. A card says that a batch is lacked only once its craft has been heard 10 s after that roster |
| It starts from its old bundle, and meets only two retired craft that do not know it | The old roster's three craft were all there | Its machine remembers how many members the fleet has had, beside the revoked keys. With a shorter roster, no roll call ends and nothing is lost |

A note on each card that names its roster would have mended the first too, but craft of 0.9.0 could not have read it.

**Cost.** In a fleet that has had an orderly retirement, a 410 comes no sooner than 10 s after a boot. A fleet that is restored to before an `add` answers no read until it has the newer roster, which `wakemap keys` gives it.

**Left.** If the machine's memory is lost too, and the old bundle is installed again, nothing tells the second history from one without those craft.

**Tests.** `tests/replication/test_every_craft.py`.
