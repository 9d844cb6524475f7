# When an added craft may keep batches

## The problem

A craft that lost its disk answers reads after a roll call of every craft. It can only call craft that
it knows of, and its bundle may be older than the fleet. So this run gave a wrong answer in 0.1.0:

1. Two craft are added, and only X hears of it. The three are cut off, and X saves a batch with them.
2. X loses its disk, and returns among the old craft. All of them answer its roll call.
3. X answers a read without its own saved batch.

It was found by reading the roll call against `add`. Over 20,000 random simulations never made it: it takes
two adds, a save and a lost disk inside one partition. `tests/replication/test_admission.py` now scripts it, and
the old rule fails there.

In step 3 nothing that X can see differs from a run without any `add`, where it must answer. So the
fix has to come earlier: either the `add` or the save of step 1 must wait.

## Options

| Option | Verdict |
|---|---|
| `add` succeeds only once three craft have the roster | Not built. An administrator with a link to one craft could no longer add, nor could a fleet of three replace a sunk one. An `add` made while no craft is known to run would escape the rule |
| Two acknowledgements must include a craft from the origin's bundle | Not built. A fleet that has replaced its first craft could not save until every bundle was copied again |
| The new craft refuses to keep until three have answered it, and stores that | Not built. It needs a new ledger record, and a founder with an empty disk cannot tell that it is one |
| **The origin takes as keepers only craft that three admitted craft vouch for** | Chosen. It is a function of the roster and the cards, with no new state or message |

A card now says how many craft the roster on its disk lists. Ids only grow, so the admitted are a
prefix: start from the founders, and move on to the third greatest number among their cards, again
and again. Three witnesses leave one after two bad disks. A roll call in turn ignores an answer whose
card lists more craft than the caller's roster does, since gossip may bring the answer first.

It costs one to three bytes in a whole card, and one new card from each craft for each `add`.

## Wrong guesses

- *The origin's own bundle can say who the founders are.* Bundles are refreshed, and a craft may be
  set up again from an older one. So the signed roster says it. A roster of 0.1.0 lacks the field, and
  all that it lists count as founders, as they did then.
- *Any three older craft can vouch.* Three unadmitted craft then admit a fourth that nobody else knows.
- *Founders are enough to start from.* Once they are retired, nobody is admitted again. The three oldest
  serving craft always count: a roster that lacks one of them lists a craft since retired, and a retired
  craft that still answers is a bad disk.

## The price

In a fleet of three with one sunk, the two others save again after `add` and `retire`, and no longer
after `add` alone.
