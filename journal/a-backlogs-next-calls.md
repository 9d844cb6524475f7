# A backlog names its next calls

## The problem

A feeder's folder may be put back from a copy, and its backlog must then not be sent again. [Seals](bugs/a-restored-backlog-counts-again.md) proved that *all* of a backlog had been sent.
That proof could be given only after a clean stop, and only if one craft had saved everything. So a copy counted twice after a stand-in or a kill.
And a copy was known by its lock's last change, so `chmod -R` made a backlog wait for a craft that was off.

## The idea

Prove less: that the backlog has *gone on* since the copy. That needs no stop, since a backlog can always name a call that it has not made yet. The price is that an heir cannot tell how much went out.
It writes the rows to a table, and says so. The rules are at the top of `feeder/next_calls.py`.

An abstract model ran 20,000 histories of kills, copies and images beside three craft. With named calls, no row was doubled while the craft answered, and none was lost in silence.
Without the empty claim both happened, since two heirs of one copy used the same named call for different rows.

## Where the model did not fit the code

| The model assumed | In fact | So |
|---|---|---|
| A backlog chooses its next call | The client leaves a feed after any doubt, so a named call may never be made | A claim goes before the first call on every new feed, and not only at an heir's start |
| One backlog at a time | A feeder carries those that it inherits beside its own. One's call would be another's named next, and a plain restart would set good rows aside | Each backlog has feeds of its own |
| It names its calls before it holds a row | A craft that cannot save opens no feed, and that is just when backlogs grow | A feeder remembers one feed of each craft. A new backlog names a random number on it, which a craft takes as a guest |
| A claim is made at once | It can be in doubt | It is stored as any batch in doubt. Rows wait for it |

Random numbers alone would have been simpler. But each is a guest, with a piece of its own, and a craft takes only so many while others are away. So only a run's first claim has one.

A copy is now known as a craft's folder is, [by its file's identity](telling-a-copy.md). Dropping that test altogether would also have ended the wait after `chmod`, but a plain copy would then count twice whenever its craft was off.

## Two heirs

Two heirs of one backlog, as on two clones, both sent it if both had asked before either's claim was saved. A craft answers a call and its repeat alike, so the second could not tell.

| Option | Verdict |
|---|---|
| The reply says whether this very request was folded | A lone heir whose first reply is lost would set good rows aside |
| The claim carries a random name, which the reply gives back | The craft needs a new field and a memory, and the loser must withdraw batches that are on their way |
| Heirs take turns, as files do | Chosen. A craft needs nothing new, and the loser has sent nothing |

An heir takes the turn before it asks. The other tries every 30 s, and sets its rows aside once the first one's claim is counted. A restart on the same machine and folder has the same turn.

## A clone of a feeder that runs on

At first only heirs took turns. So a clone sent the backlog too, if both feeders were held up and the clone asked first.

| Option | Verdict |
|---|---|
| The original takes the turn once, and renews it | A craft that restarts forgets turns, and that is just when both are held up |
| It takes the turn and asks about its named calls before every call | About five more requests for each batch |
| It asks only after a call has failed | A quick restart between two calls fails none |
| **A turn is trusted for 3 s, and whoever has not had it all along asks first** | Chosen. An heir on another machine or folder also waited those 3 s, until calls had tickets |

The original cannot learn from its own claim, if that was in doubt and the clone has made it. So such an heir makes one more call, the *mark*, which the original asks about and never makes.

An original that has been overtaken lets go of its backlogs, begins a new one, and meets the old ones as any heir does. It cannot tell when the copy was made, so it sets all their rows aside.

The price is one small request to the feeder's craft every 1.5 s.

## A call that outlives its turn

A turn was a lease without fencing. A feeder that was paused between its check and its call, or whose call the network held, was counted after its clone had sent the same rows.
A test that holds one call back counted 6 rows of 5.

| Option | Verdict |
|---|---|
| The heir first makes each named next call, as an empty batch | Not built. The late call may land between the heir's question and its empty batch. Both are then told `saved`, and neither knows whose rows were counted |
| Before each batch, the original makes an empty call and then asks about a mark | Not built. It needs nothing of the craft, but doubles the saves |
| **The call carries its turn's ticket** | Chosen. It costs a header of 16 characters, and no request |

A ticket is random, and lives in the craft's memory. It is void once another feeder has had the turn, or the craft has restarted. It does not lapse with time, so a slow link cannot starve a lone feeder.
The craft looks at it in the same step that queues the batch, and gives the turn to nobody else while such a call is unanswered or pending.
So when a feeder asks under a new ticket, each call of an earlier turn is either counted already, or never will be. The heir's wait of 3 s is gone, and so is the label's record of its last holder.

The ticket alone was not enough. Two heirs both record the claim and the mark. If one is then paused, the other makes both, and the first takes the answers to its repeats for its own. That counted 7 rows of 5.
So a mark is now recorded only once the call before it is settled, and a feeder goes on until it has made two such calls under one ticket.
The first of them was free when it asked, so nobody has tried the second. Every other copy therefore names a call that is now counted.
A feeder that has had its own backlog's turn from the start makes the claim alone, as before. Any other pays one more empty batch on each new feed.

Two smaller faults showed on the way. A question about a named call that got no reply was taken for "not counted", and now the call waits if that craft is the one it goes to.
And a feeder's backlogs had one name at the craft, so that the turn of one replaced that of another.

## Rows that went ahead of their claim

Rows at first waited for a claim for 10 s at most, so that a claim in doubt held up nothing. A copy then found no sign of them, and a test counted them twice.

The limit is deleted, since the courier has one already. A craft at which rows wait for 15 s is stuck, and they go to a stand-in, behind a claim of their own there.
With no stand-in they stay in the backlog, and the feeder says why. We had feared a craft that takes rows and refuses claims. But a claim is sent as a repeat, and those are refused only after years with a craft gone, shortly before all batches are.

Waiting without end showed three more things.

| What | So |
|---|---|
| A copy that was made while the claim was on its way named only later calls, and the rows' own call was not among them | The first call of a feed is named before its claim |
| A claim at another craft than the rows' is not watched by the courier | The feeder asks every 2 s which claim can be made. The rows' craft makes that of a retired one |
| A craft that has taken over another's address never settles the other's claim | It says whose feed that is, and the claim is passed over |

## Rows that had no claim to make

Only its own craft can count a claim. So rows went out with none if every craft that the backlog named was off, as when a feeder was pointed at a neighbour of its sunk craft. A copy that found that craft back sent them again.

| Option | Verdict |
|---|---|
| Make the claim when the craft is back | The copy may get there first, and putting it back ends the original |
| Set every known copy aside | That also hits a folder that was only moved, and misses an image |
| A claim that any craft can count, under the backlog's name | It needs a new kind of call in replication |
| **The backlog waits on disk, and fresh rows go to a new one** | Chosen. The feeder names the craft to start or retire |

The rule holds for a feeder that runs on too, since a copy can hold its rows as well. Retired craft need no rule, because any craft counts their calls.
But nobody can tell whether a retired craft counted a call before it sank, so a known copy that names one is set aside. It used to wait for ever.

To keep that wait rare, a feeder now names a stand-in as soon as that can save, and not only at its next feed. A copy from before then does not name the stand-in.
So the stand-in's call is first only named, then a claim is made, and only then does it become a claim itself. That costs one empty batch for each stand-in that starts late.

## Cost

Seals took a feed and an empty batch every ten minutes, and one at each stop. Claims take one at each start, and one after each batch in doubt. The first rows on a new feed wait for one more save.
Each new feed also costs one question about its claim. A craft that opens feeds and saves nothing gets no further claim while 16 are in doubt there.

## Left

- **An image whose craft cannot answer** has the bits of a plain restart, which must go on sending at a stand-in that it names. The file `restored` makes it wait.
- **A command that has never sent a batch** names no call, also if it has only kept reports in another's water. A known copy from that time is set aside, sent or not. An unmarked image counts twice.
- **Two clones that reach no craft in common** both send, unless one knows that it is a copy. The original must go on at a stand-in, as it does without a clone.
- Damage voids the named calls, since an older page may name calls that the backlog itself has made.
