# Reads from a cut

## The problem

On 5e31211c, 300 patrols with 40 operators lost 80% of their queries, and a save took 4 s. A craft that was asked fused the whole map for nearly every read.

## The design

While a craft's map is being read, replies, tokens and events all show one *cut* of its summaries. Steps that only count enter it at once.
Another craft's new shape enters it with the next map, which is fused in the background. When every read must reflect more than the cut has, reads wait for a new map.
