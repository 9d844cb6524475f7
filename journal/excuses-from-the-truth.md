# Excuses from the truth

## The problem

Three checks of the simulation let a wrong answer pass where a proof shows that no program could do better. [A second reading](reports/second-reading-of-tests-and-proofs.md) found each wider than its proof.
Two of them asked the product whether the excuse applied. A product that was wrong about that was then excused by its own mistake.

We wrote five mutants that claim an excuse which they lack. All five passed the wide checks, and all five fail the narrow ones. They are in `tests/replication/test_excuses.py`.

| Mutant | Why it passed |
|---|---|
| It says that every call beside a lost page is in doubt, and mends none | The checker took the last round in doubt from the craft |
| Once any page is lost, it leaves out a fork of another craft | Any lost page excused any craft |
| One craft answers no read for 45 s, while another refuses for a lost page | The refusal gave every craft 40 s more |
| An heir overlooks the card which says that a retired craft had heard of its discard | The judge asked the heirs whether they knew |
| That card does not say so | The same |

## A lost page

The simulation now keeps every page that any disk has written, so it can read a page that the fleet has lost. [The two proofs](mending-what-is-sure.md#the-calls-in-doubt) then apply as they stand.

- If the answer counts the page's batches, a call of that craft is in doubt if its feed is of a round that the page or an earlier one speaks of.
- If the answer leaves the page's batches out, only the calls that it or an earlier page lists are in doubt.

The page must have been on no disk, and must not be on the disks that the check is about. The answer must still say that it leaves the batch out.
The second rule is narrower than the product's own figure, which is one round for both heads. Boots of format 5 get no excuse, since no storm has them.

Our first form read the pages at each step of each craft, and storm 398 took 43 s. It now reads them once for each change of the answer, and takes 6 s.

## A refusal

When the 30 s after a heal are over, the only fault may be that some craft refuse reads. Each must await nothing but a backup, and only for a craft of which its answer leaves out a batch that is truly in doubt.
All other craft must answer and agree by then, and no call may be undecided.

## A retired craft that had heard

| Option | Verdict |
|---|---|
| Excuse the heirs unless a datagram with that card has arrived | Not enough. A craft that never sends the card would be excused |
| Excuse them only if no datagram at all has left the craft since it heard | Not built. A card changes at the next tick, so this asks for more than the manual promises |
| **Excuse them only if the craft was cut off within 0.5 s of hearing, and nothing has told them** | Chosen |

Three things tell them: a datagram with the card, a confirmation, and a batch that the craft has saved since. The excuse covers only a row that an heir has folded, on a feed whose name has an older generation.

The workload hid the case too. The retiring craft was always under load, so its own new sums told the heirs. In half of the seeds its sensor is now idle until the cut. Then 3 of 60 seeds catch the heir that overlooks the card.

## What fresh seeds found

Of 422 storms from 227000, three failed, and each fails in the same way under the wide checks. None of the 422 used an excuse for a lost page. The three are expected failures in `test_open_bugs.py`.

| Storm | Bad disks | What happens |
|---|---|---|
| 227050 | 9 | Eight retired craft hand over to the three that serve, under small limits. After 30 s, two of those still await five |
| 227183 | 93 | A repeat on an old feed is answered `unknown`, as happens once a page is given up. We did not check that the page was truly lost, and added no excuse |
| 227231 | 33 | An old token gets neither an answer nor a 410 in 30 s. A retired craft has yet to hand over, and lacks that token's entry too. [The 410 comes after 36 s](reports/long-runs-on-0.9.0.md#the-token-without-a-410) |

Of 130 runs with plain sensors from 227200, one let a bad row escape. A call without ages waited for its turn at a craft that had booted on a bad disk, with a clock that was an hour fast. A late discard came meanwhile.
Such a craft dates a discard by the clocks, and its own put the discard an hour before the call. But the call had come before the craft heard, so the discard takes it in any case. No clock may now clear such a call, and it is refused.
We did not take its rows instead, since a craft may note a returning discard a moment after it has begun to take good calls again.

## A fleet that has never had a discard

A craft with a bad disk on a new machine [saves nothing until it is reminded](a-doubtful-discard-is-refused.md), even if its fleet has never had a discard. We looked for a case in which that wait can safely go, and found none.

Take a backup of a fleet that has had no discard. In one history it never has one. In the other a craft is then discarded, and confirms it. In both, the fleet is restored from that backup on new machines.
The disks, bundles and messages are the same in both. So a craft that saves in the first also saves in the second. There it adds good rows to sums that the discard takes when it returns.

| The wait would end | The second history |
|---|---|
| At once, if the craft knows of no discard | As above. It took good rows in 2 of 40 seeds, and is now a mutant in `test_discards.py` |
| Once every craft has answered its roll call, and none knows of a discard | The same, if all were restored. It took good rows in 1 of 40 seeds |
| On the word of one craft that remembers, and knows of none | That craft was off during the discard. These 40 seeds did not reach it, but `test_amnesia.py` has the script |
| If `wakemap install` has just unpacked the bundle | It was packed before the discard, as a spare |

Only the fleet's folder tells the histories apart, and `wakemap keys` is how a craft hears from that. So the wait stays, and `/healthz`, `/v1/status` and `wakemap status` now show it with its remedy.

One design could end it. A row whose age shows that it was measured in this boot is later than any forgotten discard. A craft in doubt could keep such rows in a second sum, and add that to the first once it is reminded.
That needs bodies of two parts, which every mend must keep apart. We did not build it.
