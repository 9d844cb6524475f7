# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry describes its own time, so its figures and
file names may be older than the code. [The manual](../README.md#documentation) has today's.

Read the key decisions first. Under each later topic, the designs that are no longer in the code come last, marked **Replaced**.
To carry the work on, start from [what is open](what-is-open.md).

## The key decisions

| Entry | In short |
|---|---|
| [The job and its number](the-job.md) | Radio load is the number to minimise. |
| [Replicate summaries through fixed keepers](replication.md) | Craft exchange cumulative summaries, and never batches. That idea stands, though its fixed keepers are gone. |
| [Chained boots](chained-boots.md) | Each boot takes a new name, so saving needs no votes and survives any old disk. |
| [Saved means in the model](three-resolutions.md) | Keepers hold every batch's detail, and gossip carries only what matters. |
| [A learner in Python that stays right for years](learning.md) | How a craft turns rows into pieces in bounded memory. |
| [The join in Python, on real harbours, with ids that last](the-join-in-python.md) | Every reader joins the pieces by itself, and gets the same patterns. |
| [The posterior in Python, absorbed recursively](recursive-posterior.md) | How a pattern's Gaussian process absorbs cells. |
| [Measure watching, and divide by it](measured-watching.md) | Batches say what was watched, which lets craft move. |
| [Date a row once](dating-once.md) | How wrong clocks are kept out of the map. |
| [Frames that stand alone](frames-that-stand-alone.md) | On a radio, a lost frame never causes more frames. |
| [Keys without handshakes](keys-without-handshakes.md) | Radios share one key, at the price of forward secrecy. |
| [Two protocols stay](two-protocols-stay.md) | Why direct links keep a protocol of their own. |
| [Sharing AIS out by water](owned-water.md) | One feeder sends each square's reports. |
| [Deterministic simulation of the replication core](simulation.md) | How the rules of saving are tested. |

## The rules that 0.10.0 changed

| Entry | In short |
|---|---|
| [Saving the tally with the batch](saving-the-tally.md) | A rounded draft travels with each save, and sealed days lie on three shelves. |
| [What a station lacks](what-a-station-lacks.md) | A day is whole once every craft has been heard since. Stations ask by positions, and tables are a cache. |
| [A past figure is what was seen](what-was-seen.md) | Each gap in a watch is treated by its cause, and silence goes into the margin. |
| [A value for each name](a-value-for-each-name.md) | Names and places are registers under one join, on three disks. |
| [What the first fixes cost](what-0.10.0s-fixes-cost.md) | Old and new, timed in turn. Real radios pay 13 kbit/s. |
| [One record for each text](one-record-for-each-text.md) | A pipe's text is placed by a row and proved by hashes, and its repeats are kept on disk. |

## The rules that 0.9.0 changed

| Entry | In short |
|---|---|
| [No head without its pages](no-head-without-its-pages.md) | A summary is taken only with its whole list of boots. |
| [A roll call awaits hand-overs](a-roll-call-awaits-hand-overs.md), and [saying what is gone](saying-what-is-gone.md) | A lost disk waits for retired craft too, and lost batches get an answer. |
| [A row states its generation](a-row-states-its-generation.md), and [a craft confirms its discard](a-craft-confirms-its-discard.md) | A discard needs no clock. They replace the three entries below on dating and sparing. |
| [A key for each craft](a-key-for-each-craft.md), and [refusing doubtful writes](refusing-doubtful-writes.md) | Rows cannot be taken out of a sum, so the defaults refuse. |
| [One road for recordings](one-road-for-recordings.md), [a backlog's next calls](a-backlogs-next-calls.md), and [a feeder's name and clocks](a-feeders-name-and-clocks.md) | They replace receipts and seals. |
| [Refusing misread input](refusing-misread-input.md), and [what a source does not say](what-a-source-does-not-say.md) | What the rows contradict is refused, and what they leave open goes into the margin. |
| [Guessed watches](guessed-watches.md), [margins](margins.md), and [ranges on screen](ranges-and-hours-on-screen.md) | The margin is promised, and not the figure. |
| [Rows that name no vessel](rows-that-name-no-vessel.md), [scans that go to several learners](scans-that-go-to-several-learners.md), and [clocks by their evidence](clocks-by-their-evidence.md) | What a row weighs, and when it was measured. |
| [What is listed](what-is-listed.md), [crowds and thin lanes](crowds-and-thin-lanes.md), [tides](tides.md), and [crossing ferries](crossing-ferries.md) | The list follows the traffic. |
| [Plans of faults](plans-of-faults.md), and [three pools](three-pools.md) | A change of the core redraws no storm, and the suite uses the whole machine. |
| [Mending what is sure](mending-what-is-sure.md) | Beside a lost list of boots, only the calls that it may have stay out. |
| [A doubtful discard is refused](a-doubtful-discard-is-refused.md) | A craft that may have forgotten a discard takes no batch. |
| [Old rows on a live road](old-rows-on-a-live-road.md), and [one check of live velocities](one-check-of-live-velocities.md) | Which live rows are set aside, and which wait. |
| [What the rows show of a guessed watch](what-rows-show-of-a-watch.md), and [a margin for the last watch](last-watched.md) | A margin drops the histories that the rows refute. |
| [Cutting cells at gaps](gaps-in-cells.md), and [the ends of tracks](ends-of-tracks.md) | One Gaussian filled the water between two berths, and over an island. |
| [Exact worlds](exact-worlds.md) | Why worlds are missed, and two scores. |
| [Margins of young velocities](margins-of-young-velocities.md) | What `mean_cov` must allow for in a tide, and on a narrow radio. |
| [Reads from a cut](reads-from-a-cut.md) | Reads, events and tokens show one prepared map, while the next is fused. |
| [Rolling upgrades](rolling-upgrades.md), and [a key for each operator](a-key-for-each-operator.md) | The roster names the format. A key follows from a name. |
| [Shore stations](shore-stations.md), [backups and installing](backups-and-installing.md), and [lost cards](lost-cards.md) | A member that keeps no batch waits for nobody, and neither does a new one. |
| [Where the time goes](where-the-time-goes.md) | Asked craft fuse, and cause the whole tail. |
| [The list is closed](the-list-is-closed.md), [two harbours and a patrol](two-harbours-and-a-patrol.md), and [excuses from the truth](excuses-from-the-truth.md) | The last known wrong answers, and checkers that ask what their proofs do. |
| [Own reviews wait for their map](own-reviews-wait-for-their-map.md) | A craft fuses its own change of detail before it publishes that, so no read waits. |
| What [a fuse](what-a-fuse-costs.md), [a read](what-a-read-costs.md) and [an unread craft](an-unread-craft.md) cost | Their floors, and each change's gain. |
| [Settling among shifts](settling-among-shifts.md), and [what a leap holds](what-a-leap-holds.md) | Craft that only recharge are not settled, and summaries are coded more tightly. |
| [Names and headers](names-and-headers.md), and [the bytes of a save](the-bytes-of-a-save.md) | What real craft's bytes are for. Subtracting two summaries halved a save, and gave wrong answers. |
| [Passing leaps on](passing-leaps-on.md), and [the tail of the delay](the-tail-of-the-delay.md) | After a partition a neighbour is sent what it must lack, unasked. |
| [Named places](named-places.md) | They travel as one label of the roster, as patterns' names do. |
| [Events](events.md) | A station holds each place's day against like weekdays that were watched alike. |
| [A report, and the gaps](a-report-and-gaps.md) | Both are clients of existing reads. |
| [Daily tallies](daily-tallies.md) | Each craft seals a small raster a day, and stations add them up. |

## The rules that 0.8.0 changed

| Entry | In short |
|---|---|
| [Pages for good](pages-for-good.md), and [every cap](caps.md) | No list of boots is deleted, and reads never lose a head that they have shown. |
| [A ledger that is written anew](a-ledger-written-anew.md) | A failing disk costs time, and not the ledger. |
| [What a row stands for](what-a-row-stands-for.md), [each route's hours](each-routes-hours.md) and [the sweep](counting-however-observed.md) | Vessel time and watched time are taken over the same looks and hours. |
| [Vouching by watches](vouching-by-watches.md) | A report is left only to an owner that has saved that water. |
| [Holding velocities to positions](holding-velocities-to-positions.md) | What the positions contradict is refused. |
| [Dating a discard](dating-a-discard.md) | A row is judged as it is folded. |
| [A discard that returns](a-discard-that-returns.md) | A restored craft puts its later boots back. |
| [A boot mends its ledger](mending-a-ledger.md) | A twin and a parity beat a ledger with holes. |
| [What a disk awaits](what-a-disk-awaits.md) | A piece stays until every craft has been heard since. |
| [A shelf for old pages](a-shelf-for-old-pages.md) | No craft deletes a list of boots. |
| [Fresh storms](fresh-storms.md) | What they found, and what still fails. |
| [Waits that stay](waits-that-stay.md) | Two failed attempts, and one proof. |
| [Counts that stay wrong](counts-that-stay-wrong.md) | The state of each, and its test. |
| [Meeting on a radio](meeting-on-a-radio.md) | A neighbour is heeded once it has answered. |
| [What no key can do](what-no-key-can-do.md) | Some holes stay, for these reasons. |
| [Twin tracks](twin-tracks.md) | A failed attempt to count a vessel once that two sensors of one craft see. |
| [Telling repeats from shares](telling-repeats-from-shares.md) | A few sightings show which sensors see the same vessels. |
| [Receipts of pipes](receipts-of-pipes.md) | A row is skipped only if the fleet confirms its receipt. |
| [Vouching by report](vouching-by-report.md) | An attempt at shared AIS that doubled more than it saved. |
| [The unsafe defaults of `feed`](unsafe-defaults-of-feed.md) | What became of each. |
| [A duty spent evenly](a-duty-spent-evenly.md) | Keys and hand-overs await their turn. |
| [Discarded rows that stay](discarded-rows-that-stay.md) | A restore can hide which boots came before a discard. |
| [What the fixes cost](what-the-fixes-cost.md) | Old and new, timed in turn. |
| [The last check of 0.8.0](the-last-check-of-0.8.0.md) | What ran on which commit, and what failed. |

`reports/` has the reports of the independent models that tested this release and its fixes, with their leads and their verdicts on changed tests. The scripts of 0.10.0's testers are [a patch](patches/testers-scripts.patch).

## Today's design in detail

These pages have the rules, constants and methods that the manual leaves out. Unlike the entries, they are kept up to date.

- [Replication, rule by rule](details/replication.md)
- [The promises: reasons, and how they are checked](details/promises.md)
- [Keys and frames, rule by rule](details/security.md)
- [From rows to patterns, rule by rule](details/model.md)
- [Statistics, bodies and time, rule by rule](details/statistics.md)
- [From cells to answers, rule by rule](details/posterior.md)
- [Reading and feeding, rule by rule](details/feeding.md)
- [Rare cases of the API and of running a fleet](details/edges.md)
- [Accuracy: the method, and the runs behind the manual](details/accuracy.md)

## Saving

- [Fewer rules of saving](fewer-rules-of-saving.md)
- [Chained boots on real craft](chained-boots-on-real-craft.md)
- [The losses that chained boots left](the-last-losses.md)
- [Giving up on answers](giving-up-on-answers.md)
- [Several calls in flight, and no call ever moves](calls-in-flight.md)
- [How the client retries](client-retries.md). One call at a time gave way to [a later design](calls-in-flight.md).
- [Telling a copy by one file](telling-a-copy.md)
- [No quorum on one machine](one-machine.md)
- [Whom a craft asks before its first answer](witnesses-at-boot.md)
- [When an added craft may keep batches](admission.md)
- [A retired craft hands over by itself](handing-over.md)
- [A discard takes all until its craft hears](late-discards.md)
- [Two rosters, of which neither has all of the other](rival-rosters.md)
- [Near or random keepers](near-keepers.md)
- [What a craft writes to its card](disk-wear.md)
- [A core that calls nobody, and a save that waits for no fuse](one-way-core.md)

**Replaced** by [Chained boots](chained-boots.md):

- [Terms: a stream that outlives its keepers](terms.md)
- [Bounded streams](bounded-streams.md)
- [Neighbours as voters](neighbours-as-voters.md)
- [A restore, and its era](a-restore-and-its-era.md)
- [A copy on trial](a-copy-on-trial.md)
- [The losses that are left](losses-that-are-left.md)
- [Why the remaining waits are needed](waits.md)

**Replaced** by [A retired craft hands over by itself](handing-over.md):

- [A retirement that is cut off](interrupted-retirement.md)

## Radios

- [The steady state on radios](the-steady-state-on-radios.md)
- [Catching up by radio](catching-up-by-radio.md)
- [A budget of detail](a-budget-of-detail.md)
- [What a patrol's body costs](what-a-patrol-costs.md)
- [Which address a radio sends from, and which port a fleet uses](a-radios-address.md). Its unicast gave way to [a later design](keys-without-handshakes.md).

**Replaced** by [Frames that stand alone](frames-that-stand-alone.md):

- [One-hop broadcast](broadcast.md)
- [Real craft on radios of short range](real-radios.md)
- [Agreeing within 30 s on radios](agreement-on-radios.md)
- [A day-old fleet on 70 kbit/s](radio-load.md)
- [Jammed radios](jammed-radios.md)
- [Time slots on slow radios: built, and taken out](turns.md)
- [Why flooding is only 1.6 times heavier](flooding.md)

## Direct links

- [Pull gossip](gossip.md)
- [Push, pull or both, in real craft](push-or-pull.md)
- [Gossip in waves](waves.md)
- [Spreading on any links](spreading-on-any-links.md)
- [What a direct link can carry](what-a-link-can-carry.md)
- [Spare fragments on a long bridge](spare-fragments.md)
- [Bridges and thin lines](bridges-and-thin-lines.md)
- [Encrypted datagrams, not TLS over TCP](links.md). Its handshake gave way to [a later design](handshake.md).
- [TLS 1.3 for the handshake, and sender keys for broadcast](handshake.md). Its keys for radios gave way to [a later design](keys-without-handshakes.md).
- [Fleets on awkward networks](forming-fleets.md)
- [Gossip on a craft that is short of processor time](short-of-processor-time.md)
- [An overload that did not end](starved-fleets.md)

## Learning

- [Which pattern a row belongs to](assignment.md). Its learner gave way to [a later design](learning.md).
- [A fold that does little](fold-cost.md)
- [Taking over a body without losing weight](absorbing.md). Its late discard gave way to [a later design](late-discards.md).
- [The fine body, and an oracle for weights](fine-bodies.md)
- [A few bytes a batch](summary-size.md)
- [Speeds that nobody sailed, and sensors of mixed quality](speeds-and-noise.md)
- [The present](the-present.md). Its rules for reading gave way to [a later design](scoring-the-present-ahead.md).
- [Scoring the present ahead](scoring-the-present-ahead.md)

**Replaced** by [A learner in Python that stays right for years](learning.md):

- [Going on from the body alone](resuming.md)

**Replaced** by [Date a row once](dating-once.md):

- [Rows in any order, on any clock](order-and-clocks.md)
- [A book for each clock](books-of-time.md)

## Patterns

- [Steady ids in a harbour](steady-ids.md)
- [Routes that stay the same from load to load](routes.md)
- [The thirteenth field, and patterns in several places](split-fields.md)
- [Lanes that cross](crossing-lanes.md)
- [Lanes with open water between them](open-water.md)
- [Two lanes in one piece](two-lanes-in-one-piece.md)
- [Swaps, slices and false pieces](swaps-and-slices.md)

**Replaced** by [The join in Python, on real harbours, with ids that last](the-join-in-python.md):

- [Joining pieces into patterns](joining.md)
- [A fuse that costs what changed](incremental-fuse.md)

## Answers

- [The posterior: local nodes, and the slope of speed within tracks](speed-within-tracks.md). Its solver gave way to [a later design](recursive-posterior.md).
- [Errors that last: learning a field's noise between cells](lasting-errors.md)
- [Which patterns are offered at a point, and where none is](shares-and-known-water.md)
- [Real traffic: parts, and the edge of known water](real-traffic.md)
- [One footprint, two tails, and a kilometre of known water](one-footprint.md)
- [Saying what was not watched](unwatched-water.md)
- [Flow lines](flow-lines.md)
- [Forecasting where a vessel will be](forecasts.md)
- [Telling an odd vessel](odd-vessels.md)
- [Counting at gates and in zones](gates-and-zones.md)
- [Keeping a pattern's work from map to map](keeping-fields.md)
- [Reads that share a map, and the watch that defeats them](shared-maps.md)
- [When events wait for the map](waiting-events.md)

**Replaced** by [The posterior in Python, absorbed recursively](recursive-posterior.md):

- [Reads from a sheet](reads-from-a-sheet.md)
- [The cost of a velocity query](query-cost.md)

## Sensors and feeding

- [The model as a library](the-library.md)
- [Reading real files](feed-reading.md)
- [Files and the command line, beside their peers](interfaces-beside-peers.md)
- [Reading what a drone has](what-a-drone-has.md)
- [Feeding a file again without counting it twice](feed-ledger.md). Its marks at the craft gave way to [a later design](files-and-ledgers.md).
- [The same bytes are the same rows](same-bytes.md)
- [A row leaves the disk only once its fate is known](a-rows-fate.md)
- [Knowing another ledger's file by what it watched](files-and-ledgers.md)

**Replaced** by [Sharing AIS out by water](owned-water.md):

- [Counting a vessel once when many craft hear it](shared-ais.md)
- [AIS that counts twice](ais-that-counts-twice.md)

## The map page and operations

- [The map and the demo](map-and-demo.md)
- [What the map says about the fleet, and how it is shared](what-the-map-says.md)
- [The past on the map page](the-past-on-the-page.md)
- [Layers that both xarray and GDAL can tell apart](netcdf-layers.md)
- [What a craft says of its own health](health.md)
- [What clients trust, and an authority that forgets](trust-and-restoring.md)
- [What HTTP and the ledger cost](http-and-ledger-costs.md)
- [What an unasked craft spends, and how little of it can go](wakings.md)
- [What a careless caller costs a craft](callers-costs.md)
- [Slow downloads, and craft that roam](slow-downloads.md)
- [Fewer lines around the core](fewer-lines.md)

## How it is measured and checked

- [How the benchmark measures](benchmark-method.md)
- [Measuring a fleet that is already old](old-fleets.md)
- [Many craft on one machine](many-craft-on-one-machine.md)
- [A channel that collides](a-channel-that-collides.md)
- [Craft that move, in the lab](moving-craft.md)
- [How accuracy is judged](judging-accuracy.md)
- [A checker that goes by batches](checking-by-batches.md)
- [Checking the promises on real processes](chaos.md)

## Measurements, each of the code of its day

- [Patrols and the duty cycle](patrols-and-the-duty.md)
- [A power cut on radios](a-power-cut-on-radios.md)
- [The last seconds of agreement on radios](the-last-seconds-of-agreement.md)
- [Three hundred real craft on a channel that collides](three-hundred-real-craft.md)
- [Why craft on radios refuse batches](refusals-on-radios.md)
- [Every measured run](results.md)
- [The baseline](baseline.md)
- [On separate machines](separate-machines.md)
- [A thousand craft, on several machines](a-thousand-craft.md), and [a crowd round a slow craft](a-crowd-round-a-slow-craft.md)
- [Timings under faults, in releases 0.1.0 and 0.2.0](fault-timings.md)
- [Accuracy on unseen seeds: every run](accuracy-results.md)
- [Scores after the repairs to the model](scores-after-the-repairs.md)
- [Ablations](ablations.md)
- [Years of service, on real craft](rows-on-real-craft.md)
- [New York: short of 0.3 nats](new-york-density.md)
- [Where the error is, and what is left of it](where-the-error-is.md)

## Reviews, each of the code of its day

- [Checking chained boots from outside](checking-from-outside.md)
- [An independent check of the promises](independent-check.md)
- [Following the operator's guide](following-the-guide.md)
- [Review of the fleet key](review-of-the-fleet-key.md)
- [Reviewing replication](review-of-replication.md)
- [A review of the model, by a reader who wrote none of it](review-of-the-model.md)
- [Reviewing the node and the fleet's commands](review-of-the-node.md)
- [A review of 0.3.0 by someone who wrote none of it](review.md)
- [Where the manual promised less than the brief](promises-and-the-brief.md)
- [Tests that became less strict in 0.7.0](eased-tests-of-0.7.0.md)
- [Eased tests, read again](eased-tests-read-again.md)
- [The eased tests of spreading](eased-tests-of-spreading.md)
- [The model's eased tests, put back](eased-tests-of-the-model.md)

## Bugs and patches

[The notes on single bugs](bugs/README.md) are listed by component. [The patches](patches/README.md) are designs that were built and are not in the code.
