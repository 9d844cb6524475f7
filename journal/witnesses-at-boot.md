# Whom a craft asks before its first answer

## The problems

| Recipe, on real craft | What happened |
|---|---|
| A craft saves on an island with two others, and is restored from an older copy. It reaches all, but the two reach only it | It answered without its own batch for up to 36 s. It asked only the keepers that the old disk knew |
| One keeper is off, and one has a full disk. The origin restarts | It never answered: the full keeper was in reach, but said nothing before its disk had it |
| One batch number is skipped after a restart | That was taken as proof of an old disk, and the roll call awaited every craft |

## Who is asked

| Option | Cost at 300 craft | Verdict |
|---|---|---|
| A roll call on cards at every boot | 300 changed cards, each to 300 craft | No. It also awaits craft that are off |
| Every craft, directly | 45,000 handshakes when all boot at once | No |
| **Keepers, and craft in reach of which no news has come since the first full pull** | None under load; up to 3.9 s more for an idle fleet's heartbeats | Chosen |

A pull brings all that its source has, so a craft's fresh news proves that what it had published has come
too. Up to 32 craft are asked at once, so small fleets do not wait. A radio's frames prove no such
thing, so there every neighbour is asked.

The answer can only raise a doubt. So it needs no disk and no catching up, and a craft gives it in any state.
Treating a full keeper as off was the first idea; it would have ignored what that keeper knows.

## A skipped number

A sensor that is ahead of the disk has either miscounted or outlived a restore, and the number cannot tell
which. Ignoring it would give up a real warning. The craft now holds its reads, and claims that one stream.
If the keepers had more than the disk, it calls the roll. If not, the batch is `invalid`, as before the restart.

## A lone link

Silent craft were probed at random, 1 in 24 at each half second, so the wait for a lone link had a geometric
tail: 2% of trials took over 30 s, and up to 53. A sweep now passes each craft once in 12 s, at the same mean
rate. With 8 s to fall silent and 3 s to be sure, the bound is 23 s and one spread. The cap of 16 probes a second
went too, since it would have stretched the sweep beyond 192 silent craft.
