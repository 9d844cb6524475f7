# Water that the map had not read looked watched and empty

An independent model that tried the map in Chromium found it, by zooming out during an outage.

**Cause.** The page drew marks on the cells of its last reply, and watched water has no mark. So all else looked watched.

**Fix.** The page veils the whole window, and clears only what a reply of the chosen time covers. The veil is chequered, because an even grey looked like the density's shading. The page asks as soon as the view has moved. Keeping a second grid of the whole area was considered, and not built: it would cost another read, and still leave the water beyond the area plain.

**Cost.** After a pan, the new edge is veiled until the reply comes.

**Test.** `tests/map/test_water.py`, `test_water_beyond_the_last_reply_is_not_plain`.
