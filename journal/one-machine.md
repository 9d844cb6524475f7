# No quorum on one machine

## The problem

Sixteen craft ran on two machines, and the second booted 3 s late. Placement waited 1 s for it, took
three keepers on the first, and saved. Destroying that machine then lost a saved batch, 7 times of 7.
A second path was rarer: a keeper could answer before its new card was out, and its old card placed it
on another machine. That made `test_no_quorum_lies_on_one_machine_when_a_fleet_starts_on_several` flaky.

## Options

| Option | Verdict |
|---|---|
| A longer timer: 90 s in place of 1 and 10 | Not built. It moves the loss to a machine that is 91 s late |
| Check at each save that an acknowledgement came from elsewhere | Not built. Keepers also finish tails and publish them, so each would need the origin's machine, and the rule would stand twice |
| **No term has two keepers on its origin's machine, unless every craft is known to be there** | Chosen. It replaced two timers |
| A keeper waits until its new card is out | Not enough: the card still takes up to a second to reach the origin |
| **A keeper names its machine in its pong** | Chosen; 5 bytes in a message that every choice of keepers already waits for. Where card and pong differ, "here" wins |

With one craft elsewhere, a term has two keepers, one here and one there, and needs both.

## The price, and how it is kept small

A craft that was never heard may be elsewhere, so a fleet on one machine would never save while one of
its craft has not started. Three cases are exempt:

- A craft on a loopback address, with no `--machine`. It can reach no other machine. That is `wakemap up`.
- A craft with a radio is its own machine by default. Cloned cards share a host name, and a fleet of them
  would otherwise wait for every craft's first flight.
- A stream whose keepers are already known to be here goes on. So `wakemap add` stops nothing, until the
  new craft's card shows another machine.

Cloned computers on direct links still wait, and the refusal says to give `--machine`. A hardware address
as the default name was rejected: two craft on one machine may read different ones while interfaces come
up, and that errs on the unsafe side.

## Results

On real craft, with a second machine 3 s late, or with stale cards and fsyncs of 0.4 s, no feed had two
keepers on its own machine. In simulation no batch is saved during a minute's wait, and removing any of
the three rules fails a test.

## Retiring a craft with its keepers

Nobody listens to a retired craft. So when a busy craft and its keepers were retired in one command, nobody
was left to settle its stream: `totals` stayed null for good. Counting that stream as no longer held back
ends the wait, but the first run then showed the real loss: two batches counted, and the weight of one. A
power cut within 15 s would also have lost whole batches, since the other craft had them only in memory.

| Option | Verdict |
|---|---|
| Any craft settles such a stream as it stands | No: a holder may have settled it just before, and one version would have two contents |
| Tell the leaving craft first, and let gossip carry its last summaries | No: the roster outruns them |
| Retire two at a time | Slow for a quarter of a fleet, and slow for a stolen craft |
| **The command carries the summaries**, before it signs | Chosen. It also works across a partition |

A leaving craft calls nothing saved for a minute, and returns its settled summaries. Three craft that stay
put them on disk. A cut-off command thus changes nothing but that minute.
