# From rows to patterns, rule by rule

[The manual](../../docs/model.md) has the outline. The code is in `src/wakemap/model/`, and the tuned constants in its `settings/`. The *origin* is the craft that measured a row.

| Step | Where | Result | Files |
|---|---|---|---|
| Follow tracks | The origin | *Atoms*: nearly straight stretches of one vessel's track | `learn/tracks.py` |
| Seat atoms | The origin | *Pieces*: local Gaussian processes, in a Dirichlet-process mixture | `learn/process.py`, `prior.py`, `seating.py`, `mixture.py` |
| Join, list and name | Every reader | *Patterns*: the pieces that are one flow | `fuse/` |

A craft learns from its own rows, and the map is a pure function of the published bodies. So a lane
that was learned on both sides of a partition becomes one without further input.

## Atoms

A track is a Kalman filter, whose noise and report interval are learned, and learned anew once rows stop
forming tracks. With ids, a jump or ten
minutes of silence starts a new one; so does a misfit after 10 s, unless all reports are that slow. Without, a row goes to the likeliest track of its sensor, which adds up the
log odds against the false returns there. False returns are counted across a row's course, so that a lane's own unconfirmed vessels are not among them. Four rows and 10 nats *confirm* a vessel. Where reports
with ids are 10 s or more apart, one row does. A new id continues a confirmed track that it fits closely, so a vessel that a radar loses and finds again counts once.
It continues any track that has no id. An id that is in two places at once [counts as none](../rows-that-name-no-vessel.md).

Some of a craft's tracks may come from a worse sensor. A track whose successive changes of velocity undo each other has a noise of its own,
if that has five times the craft's variance. Its velocities are then smoothed down to the craft's noise before they are summed.

An atom ends when the velocity changes by 20%. It is a line in time through z = (x, y, vx, vy):
fifteen moments, of weight one however often the vessel was measured. Atoms under a knot are only
counted, as are a tracking sensor's unconfirmed rows unless they share a course. Where rows form no
tracks, a crowd of them may open a piece.

## Pieces

A piece is a Gaussian process with a linear kernel, along and across its flow, with a Gaussian patch
of positions. It is conjugate, so its marginal likelihood L is a closed form in its summed moments,
and absorbing an atom is one addition. Atom a takes the piece k of greatest

    n_k L(k + a) / L(k)

or opens a new one if alpha L(a) is greater: the Dirichlet process. n_k is k's share of the sector's
traffic times 400, plus its recent atoms.

Two lanes on one water can be seated in many ways, and only the best way is scored. A piece therefore gains up to 9 nats as it grows, in place of the others.
Its vessels are also expected to hold their course and speed more closely. Both fade where courses spread by 3 degrees, and as pieces grow from 40 to 120 atoms, since they would
cut up a harbour or a busy lane.

Real lanes have heavier tails than a Gaussian, so the Dirichlet process alone would in time cut them into
slices. The Wasserstein weight prevents it. A newcomer b, an atom or a small piece, belongs to k if

    n_k (1 + W^2 + D^2)^-1.5  >  n_b

W is the 2-Wasserstein distance between the two processes at b's centre, whitened by their
covariances' sum, and D is b's Mahalanobis distance from k's patch. The tail ends where their velocities
differ by 45%.

New atoms are seated at once. Every 4 to 16 batches, or sooner when many are new, a *sweep* reseats
the recent ones, tries splits and merges, and improves one of the prior's six scales. An atom's counts
and sums move with it.

| For a long life | |
|---|---|
| Recent atoms | At most 400 of vessels and 400 others, or as many as are in sight, up to 2,000. Older ones move only with their piece |
| A piece's evidence | That of at most 400 older atoms, however many it has seen |
| Tides | Every 100 s, the atoms of the last five minutes on each of eight courses get one shift of log speed, and are seated without it. It is the shift at which they best fit the pieces, if that gains 4 nats over the last one and over none. It never changes by a factor of 1.8, and there is none where courses spread by over 0.09 radians |
| Tides that show no shift | An established piece splits only if that pays with speeds blurred by 15%. Two pieces whose vessels take turns, at speeds under 1.8 times apart, are compared at the speeds that they had where one gave way to the other |
| A closed lane | After 20 missed arrivals its piece takes no single atom. Five that fit it wake it |
| Pieces | At most 200. Near that, the least popular idle ones go to `other` |

Age is counted in atoms, so a wrong `t` ages nothing.

## Resuming

A fold depends only on the learner's state, the batch and a `Hint`: the fleet's stamp and time, the error of
the craft's clock, its discard generation and the ids to adopt. A restart restores the exact state and replays the batches
since. After a lost disk, or when a finished stream is absorbed, the fine body's pieces become older
atoms, and vessels that both saw count once. A batch that the model fails on counts as `other`.

## Joining

A reader compares neighbouring pieces by the Wasserstein distance W, and merges them in three passes.
No id or earlier map takes part, so the same batches give the same patterns.

**Linking** decides a young map. Two pieces are one flow with the odds

    v_a v_b det(A + B)^-1/2 exp(-lambda W^2 - S)

where v is speed, and A and B are their posteriors' covariances where they meet. S grows as their
tracks pass abreast, and as their densities differ. It weighs a third more once vessels have had time to sail 300 m. Groups merge, the surest first, while their summed
log odds are positive. A gap weakens the odds, most if busy or long watched. Pieces that never ran at the
same time are linked only on the same water. A piece of under 60 rows links to only one much larger piece.

Where lanes cross at a shallow angle, all four ends may fit. So two narrow pieces are linked a second time if each is the other's likeliest **successor**, by
their odds, their fluxes and their widths.

A lane is not in two places at once. So pieces that face each other across **open water** count against, by the vessels that would have sailed between, and a group
that spans such water is linked afresh. A field has no such sides. Nor are two lanes ever linked or seated together that one craft has kept side by side, with eight vessels each.

Then the groups' **loose ends** are linked over longer gaps, and round corners of up to about a right
angle, if the speeds agree. But not an end that its craft saw in use an hour before the other group began.

**Seating** is the Dirichlet process, and decides a harbour. A vessel of piece a sits at piece b in
proportion to b's track, its popularity, times a weight that falls with W and with distance. For a younger piece of
eight vessels in tidy water, only the track that b has had meanwhile counts. A group
joins the one at which most of its track would sit, if that share is over alpha, which grows with the
root of its length.

A stream's *disorder* rises from 0 to 1 as its pieces' courses come to spread by more than 3 degrees,
beyond its sensor's noise. It weakens links, blurs W, and lowers alpha to a third. But two pieces of
eight vessels that share water are judged without the blur or their sensor's noise, so lanes that cross or overtake stay apart.

Each group is then seated again within itself, and pieces of eight vessels that **cross** on one water count against a seat. In disorder they cross at over 60 degrees. In tidy water
five standard deviations of course suffice, if each piece lies along its own course. A part leaves the group if over 7% of its track crosses larger parts, and it was sailed as often as
listing demands, or six times as often in disorder. All other pieces stay.

A young lane whose vessels differ much in speed may have been cut into a fast and a slow slice. So until a vessel could have sailed about 6 km, a group joins a larger one
if three quarters of its vessels share that one's water and course, at a speed within about three standard deviations. A narrow lane within a field stays apart.

## Listing

Let E be the vessels that a craft's unexplained traffic would put in the water and courses of a piece of n, had
it no preferred place or course. Only traffic near the piece's speed counts, and it counts twice, or up to five times in disorder. A group is listed if

    sum over its pieces of (n - 1) log(n / E)  >  22

which in empty water takes about six vessels, or passes of one ferry. It must also be 1 km long, where its pieces weigh by their vessels, or in disorder by their track,
and have been sailed 4 times (8 in disorder), or have 16 vessels a piece, or one in every 8 km.
In disorder those bars are multiplied by about 1 + ln(weeks), where the weeks are those watched between the group's first vessel and its last. The factor is at least 1, and below 9.
A *scrap*, a piece of a few rows in a busy stream, is presumed to be old, so a group is also judged by the passes of its other pieces. Its scraps can then at most double those pieces' evidence and length. All other rows count as `other`.

A piece of few vessels is padded, since they may agree by chance. But if it fills the share f of its craft's water and courses, and (n - 3) log(0.003 / f) > 2, it is a lane's.
It is then taken at twice its own size, and adds nothing to any E. A group is also listed if such pieces alone have the evidence.

In a shower, a radar's false returns form short tracks that agree roughly. So in tidy water, a piece is neither joined nor listed if its courses spread by over 9 degrees,
and its tracks have under a third of the rows that are usual at its craft.

## Ids

A piece with two vessels gets a *stamp*, which follows all those in its craft's replica. A new
pattern's id is a hash of its oldest stamp. Every stamp in it resolves to it.

Every ten minutes of its rows' time, a craft fuses the map after a save, and its next batch *adopts* its
pieces' ids; among at most 48 streams, also every 6 s of the first two minutes. From then on a pattern is named by the vote of its traffic: in a merge the older id
stays, unless the other has three times the rows, and both resolve. In a split the larger part keeps it.
In disorder age has no weight, and a piece keeps an id that has become an alias of its pattern.

An id resolves while any piece carries it. If that piece's group no longer passes the listing, its `state` is
`unlisted`, and its rows count as `other`. A piece keeps six stamps: its oldest, and then those likeliest to have been listed. A discard takes them all.

## Cost and agreement

A `Fuser` remembers decoded bodies and the odds of unchanged pairs, but its answer never depends on
that. Beyond 48 neighbours a piece, pairs are thinned and judged afresh. A stream keeps its watch as sampled, and a cell keeps its core.
[What a fuse and a point cost](../what-a-fuse-costs.md) has the times.

Choices use integers and IEEE +, -, x, / and square roots in a fixed order, with a rational function
for the logarithm. A test compares the lists under other BLAS kernels, with numpy's SIMD code off.

## Limits

- A fork's trunk is given to one arm. A much rarer arm may be taken in whole.
- Lanes that share water, course and speed for a sector may be swapped beyond it, or joined. Their
  ids may then change places.
- Lanes at one speed that cross at a shallow angle may be joined, or swap their ends. So may lanes that begin together and meet end to end.
- Lanes in line are one pattern if their gap is shorter than about one piece.
- A harbour's routes are cut at junctions and sharp bends, and where depends on the sectors.
- A field is sometimes listed in two parts, or with a corner as a pattern of its own. So is a young
  lane, for some seconds.
- Flows that differ only in speed are parted from about 1.8 times apart, at a 10% spread.
- Many overlapping fields in rows that form no tracks may stay unlisted.
- A flow with under a hundredth of another's traffic, on its water and within about five standard
  deviations of its course, is taken for its tail.
- A tide that swings speeds by as much as two flows on one water differ can mix those flows, if few vessels are in sight at a time, or the water is a harbour.
- Noisy rows without ids can double the error of a central learner that knows the labels.
- An id gives 404 once more than six stamps of listed patterns have merged into one piece, unless some piece has adopted it. No bounded body can do
  better for long: an answer depends on the bodies alone, and telling n merged ids from all those that were never listed takes about 40 n bits.
- While streams run, a young map's error is up to a tenth higher than once they settle. A craft sends no change that is within its dead-band, so two
  histories that differ by less give the same bodies, and no reader can tell them apart.
- Rows that form neither tracks nor flows are taken for false returns, once a stream has 200 and little else.
