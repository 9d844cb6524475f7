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
nothing, since it cannot save. Summaries are not signed, so a changed program can lie. That is bounded:

- Alone, only about streams of retired craft. A living craft's takes two of its keepers, with the same bytes.
- Only in a summary that names two retired keepers. Otherwise a keeper that stays has the batch, and no hand-over is needed.
  So the first craft that a fleet retires can add nothing.
- Only until it has handed over, when the command shuts it out, or until `retire --stolen`.
- A craft whose API the command reaches is believed as before, that once. What the command carries is signed, since a
  craft that it once called knows its key.

Signed acknowledgements would close the rest, at 128 bytes and two signatures for each batch. They were not built.

## Wrong guesses

- *A later epoch always has more batches.* A keeper that stays opens a term for a tail, skipping retired keepers, while the
  island has gone on. Such a term takes no batch, so the longer history is put into it. At first that was done at the
  next review, and a count could fall for 2 s; now it is done as the summary is taken.
- *Only retired craft's streams need handing over.* Keepers that were retired before their sunk origin then took its batches with them.
- *One heir is enough, since its neighbours copy it.* On an island it had none, and its loss took 1,000 rows. The command now
  counts three, by name.
- *What a keeper holds is on its disk.* Two handed over a tail that one had not yet synced, and its origin said saved: one storm of 1,000.
- *Any tail is worth sending.* One with a single retired keeper is never accepted, so its craft never finished: 2 real
  runs of 6, and 7 storms of 120.

## Storms

Of 2,000 fresh seeds of `lab/dst/retirements.py`, none lost or doubled a saved batch, and five failed otherwise. On radios, a
keeper waited out its slack before it saved a term that it had won, and claimed again 2 s later, for 100 s; it now saves at
once. One call was answered twice, by a writer that had just been stopped. Three on radios missed 30 s: one was traced, and had
a backlog that ended 0.6 s late.

## One check is narrower

The simulation demanded that no later term is ever published with fewer batches. A keeper that cannot wait for a sunk island
must do just that, so it is now allowed where the earlier term's origin and two keepers are retired. There too, no craft's count
may fall, no two histories may differ, and after the heal every craft must have every batch.

## The price, and what is left

- `retire` takes 1 to 4 s more, and 10 s for a craft that has just gone silent.
- Every craft's ledger has each retired stream, as its checkpoint had.
- A craft that loses its disk, and claims its stream while its keepers are retired and out of reach, goes on without
  what only they hold. That is three bad disks.
- A command of release 0.5.0 shuts craft out without a hand-over, so the administrator's machine is upgraded first.
