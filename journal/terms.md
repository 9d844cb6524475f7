# Terms: a stream that outlives its keepers

## The problem

A stream had three keepers for life, and a boot needed all three at once to take it over. With a
quarter of the fleet off, they are all up 42% of the time. So 16 craft went from 40 streams to 203 in
14 flights each, an old feed stayed `pending` for 1,105 s, and craft refused reads.

Two keepers cannot do. Let the origin's disk be old, and one keeper's too. The other keeper that
answers may have missed the last batch, and the absent one holds it. Every disk and message is the
same as in a healthy fleet. **So somebody must hear from all three, but not now, and not directly.**

A takeover needs two facts, and the old claim took both from the keepers:

| Fact | Who can know it | When |
|---|---|---|
| How the last term ended | Its writer, or all three keepers | As soon as the origin is gone |
| That no other copy of the craft has gone on since | Any set of craft that both copies must ask | Only at the takeover |

## The choice

- **Keepers resign unasked,** 15 s after their craft falls silent, and say so on their cards. The cards
  stay in every replica when the keepers go off in their turn.
- **A live writer replaces a keeper that goes off,** so that all three are up when it goes off itself.
  It needs no old keeper for that: a process knows what it wrote. A disk does not.
- **Many voters order the terms.** They record bids and return the others, as the matchmakers of
  Matchmaker Paxos do (Whittaker and others, 2020; used from memory, and checked by our own model).
- **One carrier for all questions.** A dismissal, a bid and a roll call go directly if they can, and on
  cards if they must.

| Voters, quorum | 3, 3 | 4, 3 | 8, 5 | 12, 7 | 16, 9 | 21, 12 |
|---|---|---|---|---|---|---|
| Chance of no quorum, with a quarter off | 58% | 26% | 11% | 5.4% | 2.7% | 2.1% |

## Options

None of these was built. Each fell to an argument, or to the chances above.

| Option | Why it lost |
|---|---|
| Let an intact disk vouch for its stream | It may be old. The model finds the fork (`NO_DOUBT_OF_THE_DISK`) |
| Change keepers, and collect promises over time, but keep the keepers as the only voters | A boot still needs a stream now. With 58% unusable, 1,000 boots leave about 13 |
| Four keepers, three to save and three to claim | A third more traffic, and 26% are still unusable: about 5 streams |
| All 12 neighbours as voters, with no cards | Every stream of a craft then fails at the same 5% of boots, and a corner craft has 5 neighbours |
| The whole fleet as voters | 151 votes a term on cards; 45,000 after a power cut |
| Keepers that hand a dormant stream on among themselves | Two of three may not change the set: one old disk revives an old set |
| A new stream at each boot, merged later | `version` would lose entries, and bodies cannot be subtracted |
| Refuse to save rather than make a fourth stream | Up to 20 minutes without saving |

## The price

- **Voters join the fault budget.** Any two bad disks are survived, as before. But a rolled-back origin
  with three bad disks among its 21 voters (two, if their number is even) could now fork a
  stream, if no voter that answers had heard of the later term by gossip. Before, only keepers counted.
  No design that goes on while all keepers are off can avoid this. The storms' budget says so now.
- **A partition's smaller side cannot take a stream over,** even with all three keepers. It makes one,
  whose voters are its keepers until the fleet is heard again. An old feed there waits for the heal.
- **A tail that one keeper alone holds** is finished by the others only until they resign. After that
  it awaits the origin, or the retirement of the origin and of any keeper that is gone.
- **A second fsync in each save.** The floor, once written only after a stall, is now written for each
  batch before `saved`. So a boot counts all that it said without any keeper.
- **A roll call that lasts cannot tell that its own disk was restored** to a copy from during the call.
  That is the known exception again. A newer card, or a newer summary of the stream that it writes, starts a new call.
- **Cards.** In simulation (36 craft, 36 flights), a flight made 5.3 to 5.6 terms. They put 133 B on
  cards with direct links, and 2.4 kB in 132 steps with 12 neighbours. At 300 craft a flight ends every
  16 s, so that is 150 B/s beside about 1,000 B/s of batches.
- **More code.** `saving/` went from about 1,170 lines to 1,600, with placement and settling. Stand-in
  keepers, lapsing promises, outgrown streams, the lifting of floors and four messages went.

## What the checks found

| Found by | Fault | Mend |
|---|---|---|
| A storm, in the old rules | A promise lapsed when its craft was retired. A keeper with an old disk then helped one copy publish batch 2, after another copy had won a claim without it | Resignations never lapse. A keeper claims a retired craft's stream, by the same rules as its origin would |
| Flights: 2.9 streams a craft after 400, and rising | A spare stream, won in the background, had live keepers, and so failed in a power cut like the one in use. And each lost disk took a resignation with it | Keepers resign from a stream that its craft has left, also one that they know only from gossip |
| Flights | A stream that was made because one keeper was off began with three voters | Only if no voters answered either |
| A mutant that survived | Just after a boot, every card looks fresh. A stream on an island took the whole fleet as voters | Voters stay as they are for 9 s after a boot or a cut |
| Flights on radios: 2.64 a craft after 402, and 7 in a corner | A claim's patience ran out while the craft had one neighbour. When a second came, a new stream won the race | Patience runs only while keepers can be had: 2.08 after 402, and 3 at most |
| Storm 61438, on radios | After slow replies, a neighbour's old address stayed up for over 30 s, and a claim never turned to the cards | The new address is taken after 3 s, and any unanswered question goes on the card |
| Reading the power-cut scenario | Without the old wait for a keeper, an old disk could answer before its keepers had booted | They get 8 s if the neighbours have just booted too |

## The models

`tests/replication/models/terms.pml` has one stream, four other craft and three terms, with rival claims
from any old summary. A bad craft says whatever suits it. `reads.pml` has floors and lasting roll calls.
The model of terms was written before the code, and found no fault in the design. That of reads came after it.

| Model | States | Result |
|---|---|---|
| Three terms of any shape; a good origin and two bad keepers | 595,045 | Holds |
| The same with a bad origin, and one bad craft (two choices) | 10.3 and 12.1 million | Holds |
| Four terms of fixed shapes; a bad origin and one bad craft | 1.7 million | Holds |
| Reads | 116,097 | Holds |
| Each of 14 rules removed | | Each fails |

A fourth term is needed to show why a voter forgets bids only below a *published* term. The models
leave out retirement, which they treat as a bad disk, and all progress.

## Tokens

Three streams at each of 300 craft took about 10,000 characters: 40 bits for a name and 25 for a count.
Shorter stream ids were rejected, since a collision after a lost disk would fork a stream. So were plain
short names, which could let a read pass on the wrong stream. A token now has 16 bits of each name, and a
checksum of the full ones. With ten years of batches it takes under 7,200 characters.

## Results

All runs shared a 32-core machine with other work, at load averages of 30 to 100.

| On 16 real craft, one to three runs each | Before | Now |
|---|---|---|
| A craft restarts with its three keepers off, and answers | When one returns | 2.5 to 2.9 s |
| After a power cut without two keepers, all count the last batch | When one returns | 3.5 s from the start |
| An old feed is settled | When all three keepers are up together | 1.1 s after the last has been started |
| A craft returns after 20 s, with its keepers off, and saves | On a new stream | 1.4 s, on its old one |

`wakemap chaos quarter-off --craft 100 --seconds 1200 --rounds 1 --world fields --seed 5`, at dc5e94b, kept
every promise over 100,038 batches. All agreed 9.3 s after the pause, and 9.7 s after the one that
followed the power cut. Streams were 1.07 a craft, and 1.70 after the power cut. All 37 scenarios kept
every promise on 12 craft. Restarts there took up to 8.8 s to save; in simulation they take 2.75 s at worst, as before.


| Streams a craft, with a quarter always off | Flights in all | Power cuts, lost disks | Mean | Most |
|---|---|---|---|---|
| `python -m wakemap.lab.dst --seed 11 --flights 1000 --off-s 80`, 16 craft | 1,000 | 27, 50 | 2.12, from flight 200 on | 3 |
| The same with `--craft 25 --neighbours 12`, stopped early | 504 | 9, 21 | 2.12 | 3 |
| `wakemap chaos quarter-off --craft 16 --seconds 20 --rounds 28 --seed 6`, real craft | 112 | 2, 2 | 2.56 | |

Craft were off for 80 or 20 s there, since 1,000 flights of 20 minutes take hours. That makes it likelier
that a keeper goes off in the 15 s before it resigns. There is no hard bound: each run of power cuts or
partitions that blocks all of a craft's streams at once adds one.

Storms 60000 to 61999 ran at 4bc345f, and broke no promise of safety. One missed its fresh save (61438,
above). After the mends, 80000 to 80599 ran at ff7dba9. In one, 80489, a craft on the air had not repaired
a long gap within 30 s.
