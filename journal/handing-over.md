# A retired craft hands over by itself

## The problem

Nobody listened to a retired craft, so its last batches rested on calls that `wakemap retire` made before it signed
([the earlier design](interrupted-retirement.md)). Independent models lost saved batches in seven ways: with `--api`, with
a command cut short, with craft out of reach, with keepers retired in turn, with heirs retired next, from a restored folder,
and through a stale keeper. A killed command also stopped an island for good. All have one cause: a disk stopped counting
before anything had taken its place.

## Options

| Option | Verdict |
|---|---|
| Mend each of the command's calls | Not built. No call reaches a craft that is out of reach |
| Two rosters: *leaving*, then *retired* once drained; `--lost` for a sunk craft | Not built. Plain `retire` of a sunk craft would no longer end any wait, and a craft wrongly given up would still lose all |
| A retired craft goes on gossiping for a while | Not built. It would read everything, and could write any stream |
| New keepers for a retired stream, by a term | Not built. It needs voters, who are retired in turn too |
| **One roster. The craft hands over whenever it hears, and every ledger takes the place of retired holders** | Chosen |

The command is then needed for nothing but signing. It waits, so that a person knows when to switch off, and carries the
summaries of a craft that it reaches while the fleet does not. `Leaving`, its minute without saves and its rule for keepers are gone.

A hand-over has its own two messages. Parcels would have needed the links to send a retired craft fetches at any time, and
on radios go in frames, which it cannot read. A datagram at a time is slow, but a summary is about a dozen of them. With five busy
craft of eight retired at once, in simulation, each had three heirs after 0.5 to 2.5 s.

## What a thief can do

A craft that may hand over learns only whether an heir has a summary that it names. With the program unchanged it can add
nothing, since it cannot save. Summaries are not signed, so a changed program can lie, as it could before the command. That ends
when it has handed over, and the command shuts it out, or with `retire --stolen`.

At first an heir believed only summaries with two retired keepers, since a keeper that stays has any other batch. That kept the first
craft ever retired from adding anything. But [the keeper that stays can lose its disk](bugs/hand-over-is-not-believed.md), and a thief
who names the keepers itself was hardly hindered. Signed acknowledgements would give both, at 128 bytes and two signatures for each
batch. They were not built.

## A claim that skips retired craft

A claim cannot wait for retired craft, which may be sunk. So its term could be shorter than one that they had saved on an island. Four
rules made up for that afterwards, the simulation's check had to be eased for them, and they left a feed pending for good, a stream
coarse for good, and a loss if the origin had lost its disk. One rule replaces three of them:

**No claim opens a term past one that retired craft alone could have taken further**: two of its keepers, or a quorum of its voters.
It publishes the best copy that it has found, in the old term, and no more.

| Who claims | When that holds | Then |
|---|---|---|
| A craft that stays, for a retired origin | Always | A batch that it cannot find is `pending` for 30 s, and then `unknown` |
| The origin | If its roll call skipped one of them, until that one is shut out | It saves in a new stream |

Every later term thus had its witnesses, so any craft may say `absent` from it, and the simulation again demands that no later term is
ever shorter. Until a retired origin has handed over, [a keeper whose disk was replaced](bugs/retired-craft-doubles-after-restore.md) counts as skipped too.
The longer history is still put into a keeper's term, for a disk that is an image, and cannot tell.

`tests/replication/models/hand_over.pml` has these rules, in 1.4 million states. It found a hole in my first form, which counted only the
keepers that had yet to hand over: one that had done so with a tail, and one that had not, made a quorum after the claim. With two
batches it did not end in nine minutes, and showed one more thing: a tail counts only if two keepers hand over the same one. A keeper that
is sold with any other is a bad disk for that batch.

## Wrong guesses

- *A later epoch always has more batches.* A keeper that stays opens a term for a tail, skipping retired keepers, while the
  island has gone on. Such a term takes no batch, so the longer history is put into it. At first that was done at the
  next review, and a count could fall for 2 s; now it is done as the summary is taken.
- *Only retired craft's streams need handing over.* Keepers that were retired before their sunk origin then took its batches with them.
- *One heir is enough, since its neighbours copy it.* On an island it had none, and its loss took 1,000 rows. The command now
  counts three, by name.
- *What a keeper holds is on its disk.* Two handed over a tail that one had not yet synced, and its origin said saved: one storm of 1,000.
- *A retired craft knows three that stay.* After a power cut it knew only its seeds, and was never shut out. An heir now names its neighbours.
- *A tail that is published needs no hand-over.* Its keeper had missed the news, and held the only fine body: two storms of 1,650.
- *Any tail is worth sending.* One with a single retired keeper is never accepted, so its craft never finished: 2 real
  runs of 6, and 7 storms of 120.

## Storms

Of 2,000 fresh seeds of `lab/dst/retirements.py`, none lost or doubled a saved batch, and five failed otherwise. On radios, a
keeper waited out its slack before it saved a term that it had won, and claimed again 2 s later, for 100 s; it now saves at
once. One call was answered twice, by a writer that had just been stopped. Three on radios missed 30 s.

Two of those had a queue of 100 batches that drained at one a beat. A radio's estimate of loss spanned 200 frames, which with few neighbours is half a
minute, and while it is lossy nothing goes between beats. The third also made no stream for 13 s after its boot, which was not explained.

With barred terms, 1,650 fresh seeds were run. None lost or doubled a saved batch, and 14 failed: two left a stream coarse, as above, and twelve on radios
missed 30 s. The two of those that were traced had such a queue. After the radios' changes those twelve seeds pass, though they now run differently, and so do 135 fresh ones
on six radios, where 9 of 206 had failed. The other kinds of fleet were not run again in such numbers.

## An island that nobody tells

`tests/independent` has a retirement whose roster is never delivered, after which half the fleet is an island, saves, and is switched off. Under
release 0.5.0 that half could vanish without a loss; now it must return. The old command had made one more call first, which marked them as
leaving and stopped their saves, and the test let that call through. That stop is what [left an island unable to
save](bugs/dead-retire-stops-an-island.md) when the command was killed.

Both cannot be had. An island cannot tell a command that died from one that went on beyond the cut. If it saves in the first case it saves in
the second, and if all its disks then vanish, so do those batches. Nor did 0.5.0 spare an island that was cut off a second before the command.
What the old test showed still holds in this form: a craft that any call of the command has reached saves no more, since that call is now the
roster itself. `test_a_power_cut_at_any_call_of_the_command_loses_nothing`, in `tests/admin/test_retiring.py`, cuts the power of all after such calls.

## Carrying a month of pieces

The command once got all pieces in one reply, and gave each to the heirs in a call of its own. Then the cap on pieces went. With 3,240 pieces of 7 kB, which is a month beside a craft that is away, that reply had 23 MB.
It still worked on one machine. But a call has 4 s, so by arithmetic it needed a link of 45 Mbit/s, and would have failed at every try on a slower one.

The pieces now go in shares of 128 kB, in the order of their names, and each share is one item. The test took 17 s where it had taken 64 s, in one run each on a busy machine. We tried no slow link.
The first reply still has all the summaries, and the pages of the few craft for which it may be the last to have any.

## The price, and what is left

- `retire` takes 1 to 4 s more, and 10 s for a craft that has just gone silent.
- Every craft's ledger has each retired stream, as its checkpoint had.
- A stream that only its origin and two retired keepers ever knew is lost if the origin boots from an image, and finishes that round before they
  return. [A lost disk awaits them.](bugs/late-hand-over-after-lost-disk.md)
- A craft that has lost its disk answers reads without what only retired craft hold. If they never hand over, that stream stays open, and its
  rounds unfinished, until `retire --stolen`.
- A command of release 0.5.0 shuts craft out without a hand-over, so the administrator's machine is upgraded first.
