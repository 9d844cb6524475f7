# Flow lines

The map and the export need a picture of up to 12 overlapping vector fields, or of some 60 narrow
ones in New York, from a craft that has other work to do.

## Traced at the craft, from one batched query

Three ways were weighed, and only the last was built.

| Way | Why not, or why |
|---|---|
| Send a velocity grid, and move particles in the browser | The default grid of New York is 109,000 candidates, 15 MB as CSV. The export would need a second tracer |
| Integrate through `FleetMap.velocity`, a query for each step | A query evaluates every pattern, at 12 to 14 µs a point. The 10,000 to 17,000 interpolations of one tracing would cost as much as the lattice, in hundreds of dependent calls |
| Sample once on a lattice of at most 10,000 nodes, and interpolate | One call, with a fixed bound. The reply is 30 to 120 kB |

The price is resolution: the lattice grows coarser with the water that has traffic, and close up a
line can cut a bend of the East River. A lattice for each view would mend that, at the cost of a
tracing for every pan.

## Seeds on the data

The first version (445464f) seeded at lattice nodes anywhere within 0.75 cell of data. It looked
right on a mock with 570 m cells. The real model's young cells are 1,024 m wide, on lanes with a
standard deviation of 180 to 380 m: lines ran beside the lanes, one lane had none down its middle,
and every gap between vessels broke a line into stubs.

The second (7bb2041) seeds at the cells' centroids, lets a line cross gaps of up to 1.1 cell, and
cuts its ends back to 0.4 cell from data. Both on the model of dbceeb5; times are medians of five,
on one core of a shared machine:

| Map | Seeds | Lines | Median length | Median distance to a centroid | CPU |
|---|---|---|---|---|---|
| 7 lanes, 12 craft, 45 s | lattice | 108 | 2.0 km | 439 m | 31 ms |
| | data | 18 | 23.5 km | 356 m | 26 ms |
| New York week, 58 patterns | lattice | 359 | 2.4 km | 332 m | 205 ms |
| | data | 187 | 3.2 km | 194 m | 214 ms |
| 12 fields, 300 craft, 40 s | lattice | 364 | 5.1 km | 438 m | 253 ms |
| | data | 230 | 10.2 km | 454 m | 274 ms |

The wider cover at first made New York worse. Lone offshore tracks in large cells used up the
lattice, and 11 of 58 patterns got no line. Leaving out cells with under 2% of a pattern's typical
traffic, raising the nodes from 6,000 to 10,000, and letting a pattern's first line be short brought
that to none.

"Typical" was at first a traffic-weighted mean, which broke when the model's weights changed: a young
lane's cells then weighed either about 0.01 or about 1, up to four fifths were left out, and the
lanes' median line fell to 8 km. A tenth of the median does not depend on the heaviest cells: 22 km.

## Other reads, while it is drawn

A drawing ran as one job on the fusing thread, so that craft's other reads of the model waited for all
of it. The posterior has since become [four times cheaper](query-cost.md), which leaves over half of the
time to the tracer, in Python. A kernel for the tracer would be the only way to make a drawing short,
and a page rests 30 times as long as one took, so none was written. Instead each pattern is a job of its
own, and callers that wait behind one drawing share the next.

One run each, with server and client on one core of a heavily loaded machine:

| Map | Commit | Drawing, ms | Slowest point query meanwhile, ms | Peak extra memory, MB |
|---|---|---|---|---|
| 12 fields, 300 craft | 411d302 | 399 | 416 | 44 |
| | d669148 | 370 | 98 | 23 |
| New York, 30 craft | 411d302 | 264 | 270 | 47 |
| | d669148 | 255 | 92 | 22 |

The later drawings' times include the queries that got in between. The longest job is the first: the
lattice, its solve and one pattern.

## Lines that no vessel sailed

A line could go on within 1.1 cell of any cell of its pattern, whatever that cell's course or width. In a basin the field between cells that point all ways is a spiral, and
beside a river a cell of 1 km covers the shore. A line now needs a cell whose footprint it is in, and whose course is within 30 degrees of its own.

| New York week, at 12 and at 30 craft | Line over 200 m from every track | Greatest turn | Track within 300 m of a line |
|---|---|---|---|
| Before | 2.4%, 4.6% | 352°, 231° | 0.92, 0.90 |
| Cut afterwards | 1.7%, 3.5% | 173°, 113° | 0.86, 0.89 |
| **Cut while tracing, so that another seed can fill the gap** | 1.3%, 1.8% | 124°, 113° | 0.86, 0.90 |

The longest stretches that are left off the tracks are at sea, where reports are kilometres apart. A drawing takes as long as before.
