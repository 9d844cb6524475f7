# The journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry
records its own time, so its figures and file names may be older than the code. [The manual](../README.md#documentation)
has today's. [What is open before 0.7.0](what-is-open.md) is the list to carry on from.

## Bugs

Each `bugs/NAME.md` says who found one bug, how it showed, its cause, its fix and its test. Bugs with one cause point to one of these accounts:

- [A retired craft hands over by itself](handing-over.md)
- [A discard takes all until its craft hears](late-discards.md)
- [Two rosters, of which neither has all of the other](rival-rosters.md)
- [A restore, and its era](a-restore-and-its-era.md)
- [A copy on trial](a-copy-on-trial.md)
- [A hand-over after a restore](bugs/hand-over-doubles-after-restore.md)
- [The losses that are left](losses-that-are-left.md)
- [A saved batch with one running holder](bugs/lone-holder-hides-a-saved-batch.md)
- [Why the remaining waits are needed](waits.md)
- [Where the manual promised less than the brief](promises-and-the-brief.md)
- [Spreading on any links](spreading-on-any-links.md)
- [What a direct link can carry](what-a-link-can-carry.md)
- [Lossy links](bugs/lossy-links-agree-late.md), and [spare fragments](spare-fragments.md)
- [The eased tests of spreading](eased-tests-of-spreading.md)
- [Jammed radios](jammed-radios.md)
- [Lanes that cross](crossing-lanes.md)
- [The model's eased tests, put back](eased-tests-of-the-model.md)
- [Rows in any order, on any clock](order-and-clocks.md), and then [a book for each clock](books-of-time.md)
- [A row leaves the disk only once its fate is known](a-rows-fate.md)
- [The same bytes are the same rows](same-bytes.md)
- [AIS that still counts twice](ais-that-counts-twice.md)

## The job, and how it is measured

- [The job and its number](the-job.md)
- [The baseline](baseline.md)
- [How the benchmark measures](benchmark-method.md)
- [Measuring a fleet that is already old](old-fleets.md)
- [Every measured run](results.md)
- [Ablations](ablations.md)
- [Many craft on one machine](many-craft-on-one-machine.md)
- [On separate machines](separate-machines.md)
- [A channel that collides](a-channel-that-collides.md)
- [Craft that move, in the lab](moving-craft.md)
- [How accuracy is judged](judging-accuracy.md)
- [Accuracy on unseen seeds: every run](accuracy-results.md)
- [Scores after the repairs to the model](scores-after-the-repairs.md)

## Learning

- [Which pattern a row belongs to](assignment.md)
- [A learner in Python that stays right for years](learning.md)
- [A fold that does little](fold-cost.md)
- [Going on from the body alone](resuming.md)
- [Taking over a body without losing weight](absorbing.md)
- [Saved means in the model](three-resolutions.md)
- [The fine body, and an oracle for weights](fine-bodies.md)
- [A few bytes a batch](summary-size.md)
- [The present](the-present.md)
- [Measure watching, and divide by it](measured-watching.md)
- [Date a row once](dating-once.md)
- [Scoring the present ahead](scoring-the-present-ahead.md)
- [The posterior: local nodes, and the slope of speed within tracks](speed-within-tracks.md)

## Patterns and answers

- [Joining pieces into patterns](joining.md)
- [The thirteenth field, and patterns in several places](split-fields.md)
- [Lanes with open water between them](open-water.md)
- [Two lanes in one piece](two-lanes-in-one-piece.md)
- [Swaps, slices and false pieces](swaps-and-slices.md)
- [Forecasting where a vessel will be](forecasts.md)
- [Telling an odd vessel](odd-vessels.md)
- [Counting at gates and in zones](gates-and-zones.md)
- [Speeds that nobody sailed, and sensors of mixed quality](speeds-and-noise.md)
- [Saying what was not watched](unwatched-water.md)
- [A fuse that costs what changed](incremental-fuse.md)
- [The posterior in Python, absorbed recursively](recursive-posterior.md)
- [The cost of a velocity query](query-cost.md)
- [Which patterns are offered at a point, and where none is](shares-and-known-water.md)
- [Real traffic: parts, and the edge of known water](real-traffic.md)
- [New York: short of 0.3 nats](new-york-density.md)
- [Flow lines](flow-lines.md)
- [Years of service, on real craft](rows-on-real-craft.md)
- [The join in Python, on real harbours, with ids that last](the-join-in-python.md)
- [Routes that stay the same from load to load](routes.md)
- [Errors that last: learning a field's noise between cells](lasting-errors.md)
- [One footprint, two tails, and a kilometre of known water](one-footprint.md)
- [Keeping a pattern's work from map to map](keeping-fields.md)
- [Reads that share a map, and the watch that defeats them](shared-maps.md)
- [When events wait for the map](waiting-events.md)
- [Where the error is, and what is left of it](where-the-error-is.md)
- [A review of the model, by a reader who wrote none of it](review-of-the-model.md)

## Saving

Chained boots have replaced the terms, voters, eras and trials of the later entries here.

- [Chained boots](chained-boots.md)
- [Chained boots on real craft](chained-boots-on-real-craft.md)
- [The losses that chained boots left](the-last-losses.md)
- [Giving up on answers](giving-up-on-answers.md)
- [Several calls in flight, and no call ever moves](calls-in-flight.md)
- [Telling a copy by one file](telling-a-copy.md)
- [Replicate summaries through fixed keepers](replication.md)
- [Terms: a stream that outlives its keepers](terms.md)
- [Bounded streams](bounded-streams.md)
- [Neighbours as voters](neighbours-as-voters.md)
- [No quorum on one machine](one-machine.md)
- [Whom a craft asks before its first answer](witnesses-at-boot.md)
- [What a craft writes to its card](disk-wear.md)
- [A core that calls nobody, and a save that waits for no fuse](one-way-core.md)
- [Reviewing replication](review-of-replication.md)
- [A retirement that is cut off](interrupted-retirement.md)
- [When an added craft may keep batches](admission.md)
- [Near or random keepers](near-keepers.md)
- [How the client retries](client-retries.md)

## Spreading and links

- [Pull gossip](gossip.md)
- [Push, pull or both, in real craft](push-or-pull.md)
- [Gossip in waves](waves.md)
- [Gossip on a craft that is short of processor time](short-of-processor-time.md)
- [One-hop broadcast](broadcast.md)
- [Encrypted datagrams, not TLS over TCP](links.md)
- [TLS 1.3 for the handshake, and sender keys for broadcast](handshake.md)
- [Frames that stand alone](frames-that-stand-alone.md)
- [The steady state on radios](the-steady-state-on-radios.md)
- [Catching up by radio](catching-up-by-radio.md)
- [What a patrol costs](what-a-patrol-costs.md)
- [Three hundred real craft on a channel that collides](three-hundred-real-craft.md)
- [Two protocols stay](two-protocols-stay.md)
- [Bridges and thin lines](bridges-and-thin-lines.md)
- [A budget of detail](a-budget-of-detail.md)
- [Keys without handshakes](keys-without-handshakes.md)
- [Review of the fleet key](review-of-the-fleet-key.md)
- [Fleets on awkward networks](forming-fleets.md)
- [Real craft on radios of short range](real-radios.md)
- [Agreeing within 30 s on radios](agreement-on-radios.md)
- [A day-old fleet on 70 kbit/s](radio-load.md)
- [Time slots on slow radios: built, and taken out](turns.md)
- [Why flooding is only 1.6 times heavier](flooding.md)
- [Which address a radio sends from, and which port a fleet uses](a-radios-address.md)

## Faults

- [Deterministic simulation of the replication core](simulation.md)
- [A checker that goes by batches](checking-by-batches.md)
- [Checking the promises on real processes](chaos.md)
- [An overload that did not end](starved-fleets.md)
- [Tests that became less strict in 0.7.0](eased-tests-of-0.7.0.md)
- [An independent check of the promises](independent-check.md)
- [Checking chained boots from outside](checking-from-outside.md)
- [Timings under faults, in releases 0.1.0 and 0.2.0](fault-timings.md)

## Sensors, the map and operations

- [Reading real files](feed-reading.md)
- [Feeding a file again without counting it twice](feed-ledger.md)
- [Layers that both xarray and GDAL can tell apart](netcdf-layers.md)
- [Counting a vessel once when many craft hear it](shared-ais.md)
- [Sharing AIS out by water](owned-water.md)
- [Knowing another ledger's file by what it watched](files-and-ledgers.md)
- [Reading what a drone has](what-a-drone-has.md)
- [The map and the demo](map-and-demo.md)
- [Following the operator's guide](following-the-guide.md)
- [What the map says about the fleet, and how it is shared](what-the-map-says.md)
- [What a craft says of its own health](health.md)
- [What HTTP and the ledger cost](http-and-ledger-costs.md)
- [What an unasked craft spends](wakings.md)
- [What a careless caller costs a craft](callers-costs.md)
- [Slow downloads, and craft that roam](slow-downloads.md)
- [What clients trust, and an authority that forgets](trust-and-restoring.md)
- [Reviewing the node and the fleet's commands](review-of-the-node.md)
- [Fewer lines around the core](fewer-lines.md)
- [A review of 0.3.0 by someone who wrote none of it](review.md)
