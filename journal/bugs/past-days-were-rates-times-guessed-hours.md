# Past days were rates times guessed hours

An independent model in the role of an analyst found four faults with one root. The map had the same traffic right.

| Input | Truth | 0.9.0 | Cause |
|---|---|---|---|
| A second file of the same day, or one mended row | 57 | 28 | Other rows gave other sectors, so the same hours were watched twice. |
| A ship with two tugs, in a quiet port | 252 | 1,070 | Empty water passed for an outage, and the rest was scaled up to clock hours. |
| Boats without transponders, with AIS beside the radar | 50 | 29 | AIS had one worth for the whole area. |
| A week in which one lane ran for a day | 340 | 669 | Each square was divided by its own hours, and the sum multiplied by their mean. |

**Fix.** [A past figure is what was seen](../what-was-seen.md).

**Tests.** The last four of `history/test_what_was_seen.py`.
