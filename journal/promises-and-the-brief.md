# Where the manual promised less than the brief

An independent model listed each place in 0.5.0's manual. Each is mended, or has a reason why nothing keeps the stronger promise, or is a known issue.

| The brief | The condition in 0.5.0 | Now |
|---|---|---|
| Never lost | Two bad disks; members do not lie | Stays. The brief calls a batch saved at three disks, so a third loss leaves no copy |
| Every replica counts it | Not while only one holder runs | [Mended](bugs/lone-holder-hides-a-saved-batch.md), but for two cases among the known issues |
| The same | Up to 131,071 streams and cards | Stays: the state must be bounded. It takes over 120,000 new streams while one craft is off and not retired |
| The same model | A stream is coarse while all its holders are off | Stays. Counts are exact and all craft agree. Sending every fine body everywhere is [what the radios cannot carry](details/statistics.md#fine-and-coarse-bodies) |
| Exactly once | Shared AIS across a partition; files that overlap | [Mended for 20 minutes](shared-ais.md#partitions-and-old-backlogs), and [for files](same-bytes.md). The rest are known issues |
| No reprocessing | A restart folds up to 512 batches again | Stays. That is its own craft's log since a checkpoint, and does not grow with history |
| Inside 30 s | Not on a starved machine | [Mended](starved-fleets.md#giving-way) |
| The same | Not where radios collide, or links are full | [Shortened](jammed-radios.md). What is left is a known issue |
| The same | Releases do not talk | Stays. A mixed fleet is a partition, and loses nothing |
| Its own batches | Not with an old disk | Narrowed to [what no craft can tell](../docs/promises.md#the-one-exception) |
| Every query has a version | Only JSON replies | [Mended](bugs/bare-files-have-no-version.md) |
| Reads never go backwards | Not after a restart | Mended at one craft. Across craft it takes the token: without one, a craft cannot know what its caller has seen |
| Which patterns exist | Lanes may be joined or split | Clear cases are [mended](crossing-lanes.md). Two close ones are known issues |
| A velocity at any point | None where nothing was seen | Stays: any figure there would be made up |
| Bounded state | `version` grows while a craft is off | [Proved](bounded-streams.md#a-craft-that-is-off) |
| The same | Craft that all roam make a large map | Stays. The brief confines each craft to its sector |
| A process for each pattern, and a prior for each batch | Atoms are seated, and cells add to a field | Stays. A batch of fifty vessels lies on several lanes, so it has no one pattern |

## Where the manual contradicted itself

| Subject | Settled by |
|---|---|
| Reads after an event, across a restart | The system: they now reflect it |
| "Clocks need not agree", and a late discard | The system: such a discard is refused, [as none is exact without a clock](late-discards.md#no-late-discard-is-always-exact) |
| Restoring any copy, and two bad disks | The system: [a copy on trial](a-copy-on-trial.md) |
| "A power cut does no harm"; 15 s and 30 s for a heal | The words. No saved batch is harmed; 15 s is a target, and 30 s the promise |
| Formats 3 and 5 | Neither is wrong: bodies have a counter of their own |
| "The same batches give the same patterns", "unless overloaded" | **Not traced.** Overload changes the order of batches and their streams, on which a learner's pieces depend |
| A busy pattern's count is within a tenth | Stays, while a stream is coarse. The fleet's count is always exact |
