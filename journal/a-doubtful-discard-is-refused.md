# A doubtful discard is refused

## The problem

[Generations](a-row-states-its-generation.md) and [confirmations](a-craft-confirms-its-discard.md) left four cases in which a discard could be wrong and nothing said so. In the first three, release 0.8.0 had done better.

| Case | What went wrong |
|---|---|
| A whole fleet is restored on new machines, with old bundles | Its craft added good rows to the discarded sums. The discard then took both, or a command held it back and left both |
| A craft hears a late discard, saves nothing more, and retires | Its heir did not know that it had heard, and took a plain sensor's good calls in doubt |
| A backlog states no generation, and no clock is right | It was learned |
| A call has neither ages nor a generation | It was learned, and the simulation's judge excused that |

Each had been narrowed by one more rule. This time we asked of each what the craft can know. Where it can find out, it waits until it has. Where it cannot, it refuses the batch or says so in its reply.

## A craft that may have forgotten takes no batch

A craft remembers discards on its machine, apart from its data. So it can forget one only if its disk is bad *and* its machine has not run it. It can notice both.
Such a craft refuses batches, with the cause. It asks its neighbours, and goes on once it knows every discard that two craft remember. One is enough if that has its roster from a command.
The doubt is written to the machine, so a restart does not end it.

A drone with a new card therefore needs no administrator, since it needs two others to save anyway. A whole fleet on new machines waits for `wakemap keys`, which the manual already asked for.
`wakemap up` needs no command, since it has just written the bundles from the fleet's folder. Without that exception, every copy of a trial fleet's folder would have refused to save.

| Option | Verdict |
|---|---|
| A discard names the boots that it takes | No. A summary sums all boots, so one that is not covered brings the bad rows back. A mend with a newer disk would take the good ones all the same |
| Put the later boots' pieces back | No. It was [most of the faults of 0.8.0](a-discard-that-returns.md), and it is not exact either: a bad backlog that is saved after the restore is in the same piece as the good rows |
| A command holds the discard back | Deleted. It left bad rows on the map, and gossip went round it |
| Refuse until a command has come | No. Every lost card would need the administrator |
| Take the word of one craft | No. One spare that was off during the discard would mislead the first restored craft, and that one all the others |
| Show the doubt on the cards | No. A restored disk holds old cards of all the others, and those would vouch. A reply comes from a craft that runs |
| **Take the word of two craft, or of a command** | Chosen |

Two histories remain in which a craft forgets and cannot notice. One is an unmarked image of its whole machine. In the other, it meets two craft that remember the fleet but missed the discard.
In both, the craft and all that it can reach hold the same bytes as in a fleet that was never given the discard, where it must save. So it is a craft that has not heard, and [the proof for `--late`](late-discards.md#no-late-discard-is-always-exact) applies as it stands.
Here the holding back had sometimes spared the good rows, at the price of the bad ones. That is now gone, and the manual says that such a discard takes all until its craft hears again.
A command knows more than the craft does: the folder has the craft's confirmation. So a command that finds the craft saving in an older generation says that the rows since are taken too.
If gossip brings the discard back first, nobody can say so.

### Two faults of the first form

An independent reading found both, and each was a step back from the code before.

**The second witness may be no neighbour.** We had argued that a craft needs two others to save anyway. But it can save through one neighbour, and it asked only its neighbours.
So a new card at the end of a line of radios never saved, in a fleet that had never had a discard. Nor did two new cards side by side.
A reminder now names up to two witnesses. A craft in doubt passes on those that it has heard of. One that remembers adds itself, and from the asker's second round on it asks its own neighbours too.
One such step is enough, since the next craft is either a second witness or is asking already. A craft that remembers passes on no word that is over 15 s old, so its own stale state cannot count twice.

| Option | Verdict |
|---|---|
| Answer on the cards, as in a roll call | Not built. It needs no relaying, but changes the stored cards, and every craft would answer every new card |
| Always ask beyond | No. A craft with two sound neighbours has its answer after one round, and the rest would be wasted airtime |
| Accept one witness if no other can exist | No. Where two of three craft get new cards, the third may have been off during the discard. That fleet waits for `wakemap keys` |

**A marked image believed its own memory.** An image puts back the machine's note that it knows of all discards, and that note outweighed the mark of `wakemap restored`.
The craft took good rows, and the returning discard took them off the map. The command now leaves a second mark, which renews the doubt. It is removed only once the doubt is on the machine's disk.
The first mark could not serve: `wakemap restore` and the store leave it too, on machines whose memory is sound.

## A card says that its craft has heard

A craft whose discard has no confirmation in the roster puts the generation on its card. Its heirs read that, and `wakemap keys` names the craft that have not heard.
The other way was to let a later command collect the confirmation. But the craft in this case is often dead by the next command.

A craft may still hear, and be cut off for good before its card gets out. Its heirs then hold the same bytes as if it had never heard, when `--late` promises to take all. They take its calls, and each reply has `"dating": "assumed"`.

## Clocks must agree

A backlog that states no generation, and is older than its craft's boot, can be dated only by clocks. There are three readings of the discard's age: the craft's clock against the command's second, the sensor's against the same,
and the craft's against its own reading when it heard, which its machine keeps. The last is right for a clock that is wrong but steady.

The old rule took the greatest reading, and learned all if there was none. Now a row is learned only if every reading puts it after the discard, and the craft's own clock must be among them. It is only counted if every reading puts it before.
Otherwise its batch is invalid, and the error says to state the generation or to set the clocks. Readings within 5 s agree.

So the verdict is right, or a refusal, whenever one reading is right. We tried all 125 mixes of five errors: of the craft's clock at the discard, of the same after a reboot, and of the sensor's.
A bad row escapes only if the craft's clock has leapt ahead of both the true time and its former self, or the machine has no former reading, while the sensor's clock is fast too or gives none.
That call has the bytes of a second history, in which the machines were off for so much longer, the clocks are now right, and the row is good. The reply says that its date was assumed.
A feeder of 0.8.0 also states its machine's uptime in `watch.booted`, which could part those two histories if that machine had not rebooted. It is not read. Today's feeder states the generation, which needs no clock.

The price is a refusal where a right sensor once outvoted a craft that had lost the time. It strikes only a craft that was once discarded, and only rows from before its boot.
We first kept the sensor's clock as a sole witness. But a sensor that is steadily an hour fast then let an hour of bad rows through, which is the very case that 0.8.0 got right.

## A call without ages

A fresh call and a repeat of one that never arrived [have the same bytes](a-craft-confirms-its-discard.md#what-cannot-be-mended). We could not refuse it: the plainest sensor sends only such calls, on one feed, and must go on after a discard.
A repeat on an old feed cannot be refused either, since a call in doubt is promised to end as `saved`. So the reply says `"dating": "assumed"`, and the judge demands that of every reply to such a row.

## In the simulation

In `lab/dst/discards.py`, the craft of plain sensors now have a wrong clock in three boots of four, and move to new machines. A sensor whose call is refused states the generation, and repeats it.
They forget only outside the two histories above. Sensors that state their generation meet those too.

| Sensors | Seeds | Failed |
|---|---|---|
| Plain, on an early form of the rules | 223000 to 223199 | 1, by the third fault below |
| Plain, once that was mended | 223200 to 223399 | 3, by the fourth |
| Plain, on the rules as they are | 223600 to 223799 | 0 |
| Stating their generation, before the fourth fault was mended | 223400 to 223499 | 0 |

The simulation found five faults in the first form of these rules.

- A craft that restarted within 5 s of its discard, and had lost the time, seemed to agree with its sensor. Its reading had been raised to its own uptime before the two were compared.
- The second that allows for a generation's rounding was also taken off the craft's own reading.
- A restored craft that restarted while it was still in doubt took the returning discard for a new one, and so took a good backlog. One seed in 200 showed it.
- A craft asked first those that had not replied, and so never again the one spare, when a command had come to that. Three seeds in 200 waited for good. It now asks all in turn.
- An heir took the moment at which *it* heard of a discard for the retired craft's. It so took the good rows between the two. That fault was older, and no seed had met it.
