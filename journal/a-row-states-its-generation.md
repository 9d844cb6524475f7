# A row states its generation

## The problem

A craft keeps sums, so a discard must decide for each later batch whether its rows were measured before the command. Release 0.8.0 rebuilt that moment from clocks.
It [dated the discard](dating-a-discard.md) by up to four clocks, [put later boots' pieces back](a-discard-that-returns.md) when a forgotten discard returned, and held a discard back while it could not.
Each rule mended one history and left [others](discarded-rows-that-stay.md). Four rows of the known issues remained, and the simulation's judge had to excuse every row that a craft "could not tell".

A model ran both rules on the real replication core, with restores, lost disks and images, with wrong clocks in half the seeds, and with a judge that excused nothing. Each line has about 18,000 rows, in 60 seeds.

| Rule | Bad rows left on the map | Good rows taken after craft and sensor had heard | Good rows taken before that |
|---|---|---|---|
| Release 0.8.0 | 218, in 20 seeds | 154, in 5 seeds | 110 |
| Rows state their generation | 0 | 0 | 368 |
| The same, but a restore forgets discards | 0 | 0 | 890 |

So stating the generation alone ends both errors, and remembering discards beside the stolen craft more than halves the price.

## The rule

1. A generation is the Unix second of its command, or one above the fleet's greatest. Rosters join by the maximum.
2. Replies give the generation, sealed. A sensor keeps the latest, and states it with the rows that it measures from then on.
3. A row is learned if it states its craft's generation, or is younger than this boot's knowledge of the discard. Any other is only counted.
4. A batch that states a later generation teaches it to the craft, and so does the name of a feed. Good rows are then in the new generation before a forgotten discard returns.
5. A craft remembers discards apart from its data.

The price is the last column above: a discard takes all until both the craft and that sensor have heard. While the craft keeps running, rule 3 still learns every row from the moment that it heard.

## Options

| Option | Verdict |
|---|---|
| Filter the map by ranges of batches | No. Every craft would keep a sum for each range, and good and bad rows would still share one |
| A reply seals every craft's generation, as a read's token does | The first design. After a discard of 300 craft, that is about 3 kB in every reply, batch and stored row |
| **A reply seals three numbers: the fleet's greatest generation, the craft, and its own** | Chosen. It is at most 42 characters, and `0` in a fleet that has never discarded. Since generations rise across the fleet, the greatest proves to a stand-in that its own discard had been given |
| A wholly opaque string | No. A restored craft replies with less than its sensor knows, and the sensor must keep the greater to teach it. So the greatest stands in clear before a dot |
| Generations in milliseconds | No. A body has 40 bits for it |
| Let the craft's clocks vote on the second, as for keys | No. One craft in the year 2100 would put every later generation there |

## What the model had not covered

**A sensor's machine that reboots after its craft.** Its rows' ages are then a lower bound, so a bad backlog looks younger than the craft's knowledge. The model gave every row its true age. Such a sensor says `waited_s: 1e9`, which leaves only the stated generation as proof. That replaces `watch.booted`, and the table of sensors' uptimes on the craft's disk.

**An idle sensor.** A `Sensor` that sends, sleeps through a discard and sends again states the old generation for good rows. Without an age they would be taken. So the client always gives `waited_s`, and states a generation only if it has known that for as long as the batch's oldest row has existed.

**Sensors that state nothing.** Their backlog from before the boot is dated against the generation's second, by the craft's clock and the sensor's. A clock by which the command is yet to come is ignored, and with none left the rows are learned.
To take them would cost a once-discarded craft its backlog at every power cut. A discard that a running craft hears as news needs no clock.
In a boot from a restored or lost disk, only the command itself is news. We first took any discard for news once the craft had caught up, so one that `keys` brought back [took a good backlog](reports/trial-of-pages-discards-and-keys.md).

**Retired craft.** Another craft saves their calls in doubt, perhaps long after a late discard that they never heard. Those calls stay in the old generation until the summary, the feed or the batch shows that the craft had heard.
We first did without the roster's record that a craft had confirmed. That cost a sensor that states nothing its calls in doubt, so [the record is back](a-craft-confirms-its-discard.md).

**Rival folders.** Two copies no longer give one generation twice. If a clock is wrong, the command that was really later can lose. Both orders give the same two rosters, so the folder that loses is told, and asked to repeat its discard.

`lab/dst/discards.py` now has retirements with calls in doubt, restored folders, new machines, and a wrong clock in every boot. Its judge excuses nothing.
Seeds 1000 to 1399 passed, with 188,670 rows; 176 of them restored the folder, and all retired a craft. Four broken rules are each caught within 30 seeds. Its links are direct, and all sensors of those runs stated their generation.

## What cannot be mended

| Case | Why | What the product does |
|---|---|---|
| `--late` takes good rows until its craft hears | [A cut-off craft has the same disk in both orders](late-discards.md#no-late-discard-is-always-exact) | It refuses without `--late`, and says what that takes |
| The backlog of a sensor that states nothing, after both machines have lost the time | Its call has the same bytes whether it was measured before the discard or after it | It was learned at first. It is now [refused](a-doubtful-discard-is-refused.md#clocks-must-agree) |
| A call with no age and no generation is repeated after the discard | It has the bytes of a new call | It is learned, unless [its craft's confirmation names it](a-craft-confirms-its-discard.md). `feed` and the Python client give both |
| Two folders' discards under wrong clocks | See above | The next command says so |

## The upgrade

Old generations are small numbers and stay valid, but they date nothing. I first dropped the old rosters' moments, and meant to ask for backlogs to be sent before the upgrade.
That would have brought back [a mended fault](bugs/discard-misses-backlog-on-new-disk.md): a bad backlog that outlasts both a discard and an upgrade. So the roster carries those dates on unread, and `node/writing/migrate.py` gives one to the clocks' rule in place of the generation.
Release 0.7.0 recorded no date, so a backlog from before one of its discards is learned.

A discard that 0.8.0 held back has good and bad rows in one sum. To apply it at the first command would take weeks of good rows unasked, and to drop it would leave the bad ones in silence.
So every command names it, and `keys` exits 1, until the administrator discards that craft again.

`discard` asks only at a terminal. A script that names a craft has already decided, and one from 0.8.0 could not answer.

## What it deleted

`sparing.py`, `last_discard.py`, `clocks.py`, the model's `generations.py` and the core's `parting.py` had 529 lines. `Moment`, reserved and withheld discards and their callers went too. A discard now adds 5 bytes and its craft's name to the roster, where it also added a moment with up to four feeds.
