# The map and the demo

## The page polls

`/v1/watch` would wake the page hundreds of times a second at 300 craft, and says nothing when craft
fall silent, which is the news that matters. So the page reads once a second. Reads go strictly one
at a time: two in flight could return out of order, and the older token would overwrite the newer.

A craft that is behind the token and one that is catching up both answer 503. `/healthz` tells them
apart, and only in the first case does the page offer to drop its token.

## Found by looking, or by the browser tests

- The key was kept as `sessionStorage.key`. That is a method of `Storage`, so it is always truthy:
  the page never asked for a key, and hung after a reload. Every look by eye had used `#key=`.
- Colours were handed out once, and inherited on a merge. In a cold start a pattern took its
  colour from one that had just been renamed, and two lanes were the same blue. Colours now
  [follow from the pattern alone](what-the-map-says.md#colours).
- A cold start announced five merges in its second second, as pieces of newborn patterns found each
  other. Merges of patterns under 5 s old are no longer announced.
- Opposed flows on the same water hid each other, so lines keep 1.5 px to the right of their course.
- An age in each of 100 hatched sectors buried the lines. Labels now keep apart, under the lines.

## The demo

- The partition is made inside the craft's processes, not by a firewall, so it needs no root.
- The first quick mode sent each second as soon as the last was saved. It hung at the partition,
  rightly: a batch whose keepers are on the other side stays pending until the heal, which the demo
  was waiting to reach. `--speed` raises the load instead.
- The default seed was chosen from pictures of twelve seeds' true lanes, for legibility, before any
  model had run on them.
- The verdict first looked for the new lane by velocity alone, over the whole estuary. With six craft
  that named an old, parallel lane which had swallowed the new one in the east, and hid the mistake.
  It now looks on each side's own water, and accepts no pattern that was listed before the birth.

## The export's grid

It is regular in degrees, not in the area's metres, so a GIS needs no projection to place it and `u`
and `v` are true east and north. NetCDF-4 costs a dependency that scipy's NetCDF-3 writer would not,
but per-pattern layers are mostly missing values: New York's 64 layers are 60 MB raw, and 4.5 MB
compressed. That file passed the IOOS compliance checker 6.1.0 for CF 1.8. It was not opened in QGIS.
