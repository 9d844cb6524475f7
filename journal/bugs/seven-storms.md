# Seven storms of 2,000 failed

Seeds 76000 to 77999 ran after radios got their new way of spreading. Seven failed, and each fails
again at commit 1826a00 with `python -m wakemap.lab.dst --seed N`. To tell late from stuck, each
fleet was run on from its failure for up to 200 s, with its cuts left in place.

| Seed | Radios | Bad disks | The checker says | How it ends |
|---|---|---|---|---|
| 77054 | Yes | 4 | A craft differs | Stuck. That craft answers reads without two batches |
| 77353 | Yes | 1 | Coarse | A fine body, and so some vessel time, is lost for good. Counts are exact |
| 77819 | Yes | 83 | Three batches lost | 3.4 s late. Nothing is lost |
| 76854 | No | 16 | One batch lost | That saved batch is lost for good |
| 76695 | No | 17 | `unknown` | A needless final reply. The batch is counted, and all agree 3 s later |
| 76829 | Yes | 2 | A craft differs | 2.4 s late |
| 77174 | Yes | 8 | Two craft differ | 4.7 s late |

[Giving up on answers](../giving-up-on-answers.md) has the fixes, and [steps from a rival head](steps-from-a-rival-head.md)
that of 77054. Any change moves a storm's course, so a seed that then passes proves little. Each fix has a
scenario of its own, in `test_giving_up.py` and `test_hand_over.py`.

## 77353 and 77819: keepers wait for an origin that has forgotten the tail

On a channel that is over a quarter full, a keeper leaves a tail to its origin while it hears that
craft (`Saves._is_delayed`), here for up to 50 s. But an origin with an old disk will never finish
that tail.

In 77353 craft 0 gets an image at 11.8 s. Three keepers hold its save 78, with the fine body, and
hold back from 16 s to 33.9 s. At 34.0 s craft 0 has heard all craft for 20 s, so it takes the fine
body of save 77 for lost, and mends with the coarse one. Save 78 comes half a second later, and the
next mend stays coarse. One bad disk and a busy channel are enough.

In 77819 craft 8 has the last copy of three saved batches of craft 5, in a tail. It holds back from
64.4 s until the deadline at 92 s. Two other craft then still await a page, which was not traced.

**Fix.** A keeper does not wait for an origin whose card shows a roll call, and a keeper with a tail
never says that it lacks the fine body.

## 76854: an heir loses its disk during a hand-over

Retired craft 1 hands over to craft 2, which acknowledges three heads that have batch 237. At 20.1 s
craft 2 gets an empty disk. `Bequeathing.on_receipt` starts again only with an heir that had
acknowledged the last item, so craft 1 trusts the old receipts. It sends the rest, with the batch's
piece, and then the word that this was all. At 22.6 s the last disks with such a head are lost.
Craft 2 has the piece, but no head names it.

The loss took far more than two bad disks. Yet one is enough for an heir to count as having all when
it does not.

**Fix.** The heir says what it needs next, and a boot makes it start again.

## 76695: a page is given up though others have it

Craft 1 has run as several copies. The one that is left needs a page to decide a call, and craft 0
and 2 both have it. They hold the card of a dead copy, which has a later epoch and shows no want.
From 70 s on, the addresses that craft 1 has for them are dead too.

News of both still comes once, at 75.5 s, probably in delayed datagrams. So neither is ever silent
for 8 s, and `all_heard_s` reaches 33 s. At 81.9 s craft 1 gives the page up, with no peer up, and
then replies `unknown`. The page comes 0.95 s after that reply.

**Fix.** A page is lost only once every card says that it lacks it.

## 76829 and 77174: late agreement beside running copies

Both are lulls in which second copies still run, on a channel that is a quarter to half full.

In 76829 the craft that differ count the same batches. We had blamed a slow page. In fact two saves
of one copy took 11 and 10 s, with a dozen tries each, while two keepers that could have finished them
held back, as in 77353. Its mend thus came 22 s into the lull. A running copy calls the roll, so
keepers no longer wait for it.

In 77174 sixteen machines, about half of them copies, keep the channel half full, and 181 batches
are still undecided at the deadline. Spreading is not stuck, and keepers play no part: one craft's saves took
up to 4.6 s, and were 3 to 10 s apart, since a full channel spaces them.

Storm 434 then showed what fills the channel. Two copies outbid each other's card every two seconds,
each time with a new roll call, and so every other craft changed its card to answer. With several
pairs, a craft that had just booted got no room to catch up for 90 s. Copies that know of each other
now show one fixed call, until the other has been silent for five seconds. The answers then stand
still. Such a copy also no longer answers the odd read between two of its rival's cards.

In fresh storm 81554 copies still filled 70% of the channel, now with cards that showed pieces: each
time that a copy's card came back, its wants were answered anew. A copy now leaves such mends to others.
Applied from the lull on, that cut the cards' long parts from 283 kB to 59. The storm was still late: nine of
its seventeen machines were copies, and heads and listings took the room.
