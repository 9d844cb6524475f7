# Bounded streams

## The problem

An island must name a new stream, since it cannot know what other copies of its craft did. In 0.3.0 a name
was for ever. Cutting off a random third of 24 craft made six streams a cut: 509 after 79 cuts, with cards
of 2 kB. Tokens passed 8 KB after some 380 cuts, and craft crashed at 4,096 kept streams.

Reusing old streams slowed that by a quarter, and had a fault of its own: a spare's keepers had resigned, yet
it took the next feed's batch, which then stayed `pending` until the heal.

## The choice

Three steps, each of which only adds to some state. `saving/finishing.py` has the rules.

| Step | What makes it safe | What it frees |
|---|---|---|
| A stream is *closed* by a term that names its heir | The claim that opens any term. So two copies cannot name two heirs | Its keepers' notes on cards |
| The heir *absorbs* it, with a batch | A stream's history is one line, so it does that once. If it is closed first, its own heir does | Its slot in gossip, its body, its records, its place in tokens |
| Its round is *finished* | Every card has shown that its craft knows no other stream, and will keep no new one below | Its entry in `version`, and 12 bytes in the heir |

- **Absorbing rides on a batch.** A digest may change only with a batch, a command or a fault, and a roll of all
  cards ends whenever it ends. A token, which names only `n`, then also covers what was absorbed.
- **The round is in the key.** So a craft can tell from a name alone that a stream is finished, in a neighbour's
  vector or in a token, with no list.
- **The heir takes the feed table over.** Otherwise an idle feed's next batch would get `unknown`, and its sensor
  would drop a batch that nobody had counted.
- **A craft forgets a stream only together with a record that says so.** All its keepers and voters forget it at
  once, which would be far more than two bad disks if an old copy of the craft came back to it.
- **A new stream is kept by two craft before it takes a batch.** That costs one round trip for each stream. In
  return the fence need only refuse *first* terms, which is a resignation like any other. Claims, tails and
  verdicts go on as before for every stream that exists.
- **Only the greatest stream is written.** There are no spares.

## Options

The first six fell to arguments.

| Option | Why it lost |
|---|---|
| One step: call the roll, fence all earlier streams, absorb them | A batch that was pending in the cut would wait for the last craft, 20 minutes or for ever. And one craft in the workshop would stop all collection |
| Finish rounds without the craft that are off | A copy of the origin and any two craft can make a stream. With one of the two bad, the other is the only witness |
| The lost disk's roll call, with an answer from each craft to each caller | 100 callers after a cut of 300 craft are 30,000 answers, 360 kB for every craft. One digest a card serves all callers: 6 kB |
| A fence that lets streams pass which another keeper vouches for | That keeper may be the bad one |
| A separate stream as each craft's archive | Twice the bodies to fuse, and the stream in use would stay young, with a young stream's steps |
| Rounds made unique by random bits | It saves nothing: two streams of one round are just listed until the next |
| Tokens with 16 bits of each name and a checksum of the full ones, as in 0.3.0 | The checksum cannot be tested once a name is finished. A new stream has 24 random bits, and a token has them all. They need only differ within one round of one craft |

Not built: the absorbing step as a difference from the closed stream's body, which every craft holds. It would
be about a tenth of the 3 kB, but a step would depend on two registers. On radios absorptions are spread over
a second for each craft in the fleet instead.

## The price

- While a craft stays off and is not retired, no round is finished. `version` and the heir's list then grow by an
  entry for each new stream. Tokens, cards, slots and the number of records do not.
- A craft that hears of a greater empty stream of its own, from a copy, absorbs nothing for 15 s. Then its feeds end.
- An idle craft absorbs nothing, and a retired one keeps the streams that it had.
- A token of 0.3.0 is matched by its short names alone once some of its streams are finished. It could then pass
  on the wrong stream if two of one craft share 16 bits.
- An added craft has no fence until it shows its card. Until it has heard of a craft's greatest stream, it counts
  as a lost disk for that craft's earlier rounds.
- Two streams with one name would fork. That takes a lost disk or a copy which has not heard of the round in use,
  and then happens once in 17 million times.

## A craft that is off

No rule can bound `version` while one craft stays off, unless a promise goes. Take craft X, off since
every craft's round was r, and two histories.

1. X is simply off.
2. X was up on an island with craft A and K. There A made a stream of round r + 1, and saved a batch. X went
   off again. A and K came back with the disks that they had before the island.

In the second, two disks are bad, so the batch must still be counted when X returns. No craft that is up has a
byte that differs between the two. So each read is the same in both, and in the second `before` may not
pass r + 1: it would claim every saved batch of that round, and the sensor would take its batch for
counted. A stream may leave `version` only below `before`. So every later stream of A stays, in both.

| Way out | Why not |
|---|---|
| Name the hidden stream with a late round, and the others with early ones | An island cannot tell whether its stream will be hidden |
| A craft stops keeping once it has been away for a set time | Islands could not save for longer than that, and safety would rest on a clock |
| `finished` with a list of exceptions | Nobody knows the hidden name, and the interface has one number |
| Make no new streams | An island could not save |

The true condition is milder than "while any craft is off". Cards count one at a time, so the craft need never
be up together. `version` holds the streams made since the craft that has been away longest was last up.
A harbour whose craft take turns has a level `version`; only one craft that never returns makes it grow.

## Tokens of three streams a craft

Release 0.3.0 fitted 900 streams of ten years into 7,200 characters, or 48 bits each. A count of that size
takes 27.6 bits and a serial 24, so whole names cannot fit, even without their rounds. Its 16-bit names relied on a
checksum that finishing makes untestable. We keep whole names: a token that passes on the wrong stream is a
wrong answer, and a long one is still accepted. Tokens of 300 craft in cuts have stayed under 2,700 characters.

No other code would do. Take two versions that differ in one stream's serial, and readers that have finished all its craft's earlier rounds, so that nothing
else of that craft can be checked. Each must accept its own version's token and refuse the other's. So an exact token tells every serial, and every count.

That test's 900 streams now take 8,512 characters, or 9,919 after up to 3,000 rounds; no code could go below 7,750. Nor is it
a state that lasts any more: a craft's next batch absorbs its older streams, once their voters answer.

## What the checks found

| Found by | Fault | Mend |
|---|---|---|
| Writing out the roll call | A keeper that has forgotten a stream answers that it holds nothing, while the caller has yet to hear of the heir | An answer says what was forgotten, and counts once the caller knows as much |
| A scenario with two copies | A stream that had just come looked quiet for ever, and the other copy closed it | Quiet counts from its coming |
| Storms 1073 and 1092 | An old feed's stream was claimed at boot and stayed in use, below an empty one that it could never close | No stream is used below an empty one |
| 300 craft, cut every 8 s | Few rounds seemed to be finished. Cards could show a passing digest that no other craft had had | A digest is shown only once it has lasted a second. The gain was not measured by itself |
| Storm 200397 | A craft that had yet to hear of an absorption sent the old stream with every reply. That kept its links busy, so it never pulled | A whole that was acknowledged and is still lacking is not sent again |
| Storms 200486 and 200886 | With no spares, a craft made 11 streams in one round of faults, where the storms allowed 10. Of those, 3 and 1 were empty | At first the limit was eased. The cause was two copies of the craft, each with its own allowance of new streams. A copy now counts the other's too, and the limit is 10 again |
| `chaos many-cuts` | A pending batch was told `saved` after its stream was absorbed, and adoption looked that up | It skips such a stream |

## The model

`tests/replication/models/rounds.pml` has three streams with a writer each, two good craft and a bad one. It was
written before the code, and each of its seven rules failed when removed. But the search of the whole model had
not ended when the code was written: it took three reductions to get from over nine million states to these.

| Rounds of the three streams | States | Result |
|---|---|---|
| 1, 2, 3 | 330,753 | Holds |
| 1, 2, 2 | 257,259 | Holds |
| 1, 1, 2 | 92,139 | Holds |

It takes a stream's history to be one line, as `terms.pml` shows, and leaves out forgetting, added craft and all progress.

## Results

`python -m wakemap.lab.dst --seed S --cuts N --craft C` cuts a random third off, has every craft save, and heals for
2.5 s. Sizes are taken at each tenth of the run, before the last cut's streams are absorbed; the table has their range.

| Craft, seed | Cuts | Streams made | In `version` | Token, characters | Largest card, B | Records in a ledger | Slots |
|---|---|---|---|---|---|---|---|
| 24, 3 | 1,000 | 8,029 | 37 to 49 | 227 to 279 | 29 to 91 | 57 to 68 | 77 to 84 |
| 100, 4 | 100 | 3,327 | 208 to 300 | 792 to 1,004 | 29 to 218 | 145 to 171 | 271 to 291 |
| 300, 2 | 30 | 3,126 | 961 to 1,042 | 2,408 to 2,598 | 34 | 344 to 351 | 793 to 832 |
| 24, 5, with `--gone 1` | 200 | 1,429 | All 1,429 | 228 at the end | 71 at the end | 69 at the end | 76 |

The run of 300 craft was meant to make 100 cuts. Each took 95 s on a crowded machine, so it was stopped at 30. There a
card changes at most every 15 s, which is why more streams wait in `version`.

| On real craft | Result |
|---|---|
| `wakemap chaos many-cuts --craft 12 --rounds 100` | Every promise held over 20,620 batches. After 25, 50 and 100 cuts: 12 streams in `version` each time, tokens of 98, 100 and 102 characters, and 14.7, 18.7 and 20.0 MB on the fullest disk, where `ledger.recent` may take 16 MiB. `before` summed to 390 |
| The same on radios, 14 craft, 3 cuts | Every promise held |
| 9 craft of release 0.3.0 after 6 cuts, then upgraded | Their 25 streams were 9 within 22 batches. After 4 more cuts, a token of 0.3.0 still worked, and the counts were exact |
| An island of three, after eight cuts | It saves at once; in 0.3.0 after 40 s |

Storms 300000 to 301999 ran at 21df6e6, and none failed. In the last 700, 2,800 streams were absorbed and 1,827 finished.
Not measured: what absorbing costs on the air with 300 craft.

### Again for 0.5.0

`wakemap chaos many-cuts --craft 12 --rounds 100 --seed 9201` now also opens a copy of one craft's disk. Every promise held over 20,588
batches. The disk levels off once `ledger.recent` has its 16 MiB. Records of recent batches, whose number is fixed, are left out.

| After cuts | Rounds finished | In `version` | Token, characters | Largest card, B | Records in a ledger | Fullest disk, MB |
|---|---|---|---|---|---|---|
| 20 | 86 | 12 | 95 | 66 | 26 | 13.32 |
| 40 | 154 | 12 | 99 | 66 | 28 | 19.97 |
| 60 | 233 | 12 | 100 | 129 | 23 | 20.34 |
| 80 | 302 | 12 | 100 | 66 | 33 | 20.34 |
| 100 | 373 | 12 | 100 | 66 | 27 | 20.37 |

That run had one journal file. With four, which may take 64 MiB, 150 cuts (seed 9204) kept every promise over 39,982 batches. At each fifth the
fullest disk had 22.5, 26.2, 30.9, 32.9 and 33.0 MB, which slows but is not yet shown flat. The rest stayed level: 12 streams, 99 to 103
characters, cards of 66 to 148 B, and 24 to 32 records. Its cores were shared with up to 25 times their load, and a fresh save once took 17 s.

Six real craft then saved 29,207 full batches through 120 cuts. From the 40th cut on, `ledger.db` stayed at 4.4 to 4.5 MB, while the fullest folder crept from 36.0 to 39.8.
The journal's four files never shrink, and are limited to 64 MiB in all.

Storms 980000 to 981999 ran on 0.5.0's replication, and none failed.

1,000 simulated cuts of 24 craft (seed 920001) made 8,184 streams. At each tenth, `version` had 37 to 58, a token 208 to 304
characters, the largest card 28 to 111 B, and a ledger 62 to 82 records.

### A wrong check in 0.4.0

On that release's code, storms 700000 to 701999 had one failure, 701280, and the check was wrong. A second copy of a craft
made an empty stream, which only a second copy of its keeper saw. Both were destroyed, so no disk or replica had it, yet the
check awaited its finishing. It now awaits a stream that has a batch, or that any disk, replica or heir's list holds.
A review showed that our first version, without those lists, was weaker than the old check. With the mended check, all 2,000 pass.
A second try at 100 cuts of 300 craft took 86 s a cut, and was stopped after ten. A third (`83d3325`, seed 910001) took about 95 s a cut
beside other work, and was stopped after 64, with no promise broken. Compiling its hottest modules with Cython had gained 23% at 100 craft.

| Cuts | Streams made | In the version | Token, characters | Slots | Ledger, records |
|---|---|---|---|---|---|
| 10 | 1,236 | 1,187 | 2,432 | 847 | 347 |
| 20 | 2,200 | 1,082 | 2,627 | 847 | 358 |
| 40 | 4,096 | 1,118 | 2,580 | 865 | 375 |
| 60 | 6,002 | 947 | 2,668 | 865 | 371 |

