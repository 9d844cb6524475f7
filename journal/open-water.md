# Lanes with open water between them

**Problem.** 71 of the 87 simulated worlds had exactly the right patterns, and the aim was 80. Twelve curved lanes in one sector were listed as 10 or 11 a tenth of the time.
The aim was missed: see [the result](#result).

## What the sixteen were

Each piece was labelled with the true lanes of its vessels, and the failures were drawn. To have enough of them, 570 more worlds of the 19 kinds that fail most were recorded, with one
scan in five. A trial of the join on those takes seconds. It is scored by giving fresh vessels to their likeliest cells, which agrees with the real score in 97% of the worlds.

| Fault, in 165 wrong worlds of 570 | Worlds | With each piece given its main true lane |
|---|---|---|
| Two lanes share a stretch, and one pattern takes it, or they swap ends | 74 | 51 |
| Two lanes are one pattern | 67 | 4 |
| A lane or a field is in parts | 19 | 2 |
| A scrap is listed: a lane's fastest vessels, or false returns of a slow sensor | 15 | 5 |
| A lane that opens gradually is not listed | 11 | 11 |

A world can have several. So a perfect join would mend only half: 77 of the 570 stay wrong, and 7 of 90 of the usual kinds. In those, one piece holds two lanes whose speeds differ by a fifth or less,
and two dozen vessels in one sector cannot show that. The lanes that are not listed have mostly had one to four vessels, and should not be. **80 of 87 is about what a join that knew the truth would score.**

## The piece that a vessel goes on to

We expected this to be the answer, since whole voyages do tell twelve lanes apart. But ids end at a sector's edge, and a lane is about one piece in each sector. The 87 worlds fail between craft, where no
successor is known. For twelve lanes in one sector it was tried with the origin's true counts of vessels that went from piece to piece, on 192 maps:

| Rule | 10 or 11 listed | 12 | 13 | 14 or more |
|---|---|---|---|---|
| None | 16 | 148 | 23 | 5 |
| Link a piece to its successor | 16 | 148 | 23 | 5 |
| And do not link ends between which no vessel went | 16 | 148 | 23 | 5 |
| And part all established pieces between which none went | 2 | 159 | 26 | 5 |
| *With no successors:* part all those of one craft that are not end to end | 3 | 151 | 30 | 8 |
| **Part those that lie side by side** | 4 | 155 | 25 | 8 |

So the gain lay in believing the origin, which had kept two lanes apart, and hardly in the successors. The last rule needs no byte on the radio, and the body got no new field. On eight fresh seeds it
does less: by the vessels' true lanes, 20 maps of 192 have joined lanes, for 27 (4 for 19 on the first eight), and none has a split one. It changes no score of 1,100 maps of fleets.

## Open water

Most joined lanes lay kilometres apart for most of their length, and touched at one piece that held both. Pieces were compared only within about 2.6 of their summed widths, so nothing counted against.

Two sets were used: the 570, and 480 of them whose atoms had been seated again.

| Design | Exact of 480 | Joined | Exact of 570 |
|---|---|---|---|
| Before | 394 | 43 | 405 |
| Boosted trees on 33 features of a pair, in place of the odds | | | 408 at best |
| Pieces abreast repel, unless a friend lies between | | | 412 |
| The same, with sides judged by the groups at each sweep | 400 | 32 | 416 |
| Large groups pay a toll to merge | 394 to 396 | 34 | 405 to 408 |
| They pay by how far they overlap along their course | 383 to 398 | 27 to 30 | |
| Boosted trees on 29 features of two groups, trained on their own merges | 412 | 22 | |
| Seven terms of those, in a linear rule | 407 | 26 | |
| **Link as before; link a group afresh if open water lies between its own sides** | 407 | 26 | 417 |
| Merging the surest fragments by the truth | 422 | 21 | |

The trees pointed to the rule: nearly all that they gained came from the vessels that lie abreast across a gap. It works best after the first linking, because only then is it known which sides are a lane's own.
It also costs least there. A field has no exposed sides and is not searched, and most maps are not linked twice. Without a discount of four vessels, sparse young fields were cut: 4 of 40, for 1.
New York's maps do not change, since a harbour is in disorder.

## What did not pay

- **A sharper origin.** With log alpha at 5.5 for 3, and tighter priors, 59 of 73 worlds were exact for 57, and New York's velocities gained 0.03 nats. But there were 35% more pieces and 11% more bytes, and one
  load of New York no longer passed for a harbour and listed 102 patterns. Milder settings gained 2 or 3 of 240.
- **Other constants.** A heavier offset abreast gained 9 of 570, and split two of twelve drawn worlds of fields.
- **Counting a tenth of a listed pattern as crowd** removed 3 listed scraps, and hid 12 young lanes.

## The demo on six craft

It listed 8 patterns for 7, though the same rows give 7 with no network. At the partition four craft began new streams, and later absorbed their old ones. Doing that offline gives the same map, to the percent.
Nothing is lost by it: two lanes cross at 30 degrees and one speed at a corner of four sectors, and slightly other pieces make them swap. A partition no longer begins streams, and
the demo lists 7.

## Result

| Exact sets | Before | Now |
|---|---|---|
| The 570 and the 480, on which the constants were chosen | 405, 394 | 417, 406 |
| The 87 whose failures were drawn, from the same bodies | 71 | 74 |
| **87 on fresh seeds:** `python benchmarks/kinds.py now.jsonl --seed 55101 --seed 55102 --seed 55103` | 76 | **77** |
| Craft that move, on those seeds, of 9 | | 7 |

So about one world in eight is still wrong, and the seeds matter more than this work did. On the fresh ones no kind lost an exact set, and the error is 0.138 m/s for 0.139. `rare` has 11% more, and `forks`,
`radar` and `harbour` have 9 to 13% less. That run came before the rule for one craft's lanes. Sixteen other worlds were all exact after 200 s and after 40 minutes, twelve of them with craft that move.

A cold grouping takes about 1 ms more at 30 craft, and about 5% more for twelve fields at 289, which is within the noise of a busy machine. The join has 115 more lines, and no old rule could go.

## What is left

- A piece that holds two lanes needs evidence from along the whole lane, which only a reader has. Cells keep positions, but not two speeds in one place.
- At a shallow crossing, the swap could be tried as a move: three groups with two loose ends in mid-water would become two.
- Width and flux are steady along a lane, but too noisy in one piece to help. Two groups' means were no help to the trees either.
