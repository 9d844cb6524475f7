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
| A claim is made at once | It can be in doubt | It is stored as any batch in doubt. Rows wait for it for 10 s at most |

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

## Cost

Seals took a feed and an empty batch every ten minutes, and one at each stop. Claims take one at each start, and one after each batch in doubt. The first rows on a new feed wait for one more save.
A craft that opens feeds and saves nothing is now left after 25 s, and not 15. It gets no further claim while 16 are in doubt there.

## Left

- **An image whose craft cannot answer** has the bits of a plain restart, which must go on sending. The file `restored` makes it wait.
- **A command that has never sent a batch** names no call, also if it has only kept reports in another's water. A known copy from that time is set aside, sent or not. An unmarked image counts twice.
- **Two clones that reach no craft in common** both send, unless one knows that it is a copy. The original must go on at a stand-in, as it does without a clone.
- **A claim that stays in doubt for 10 s** lets the rows go ahead. Until it or its mark is counted, a copy finds no sign of them, and sends them again. An expected failure in `test_copies.py` shows that.
  Rows could wait for as long as their own craft gives the claim no reply. They cannot wait for one that it refuses, since a craft may take no guests for days.
- Damage voids the named calls, since an older page may name calls that the backlog itself has made.
