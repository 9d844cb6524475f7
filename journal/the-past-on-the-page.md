# The past on the map page

Stations answered for past days, and kept places and a log, but only the commands showed them. The page's events vanished on a reload, and its times were in UTC.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does **Dates** draw? | The density, the places and their charts. The page stops asking for patterns and lines. | Today's lines over an old week's density look like that week's. |
| What is a picked place? | A sketch whose points are that place's. The address, the panel and **Open at…** then needed no change, and a dragged pin makes it a plain gate again. | A panel of its own would repeat the gate's. |
| When are the places read? | When `places_digest` in `/v1/fleet` changes. A fleet without places is never asked. | A timer adds calls at every idle craft. Reading only at the start leaves a wall screen behind. |
| When is a range read again? | When the view or the question changes, or on request. | Polling costs a station up to a second a call for a year, and old days seldom change. |
| Which clocks name an hour? | Those at the fleet's newest watch. The model learns hours in UTC, so a December file that is seen in July would otherwise be an hour off. | The browser's zone differs between colleagues. |
| Does the log replace the page's events? | No. It has places and sensors, and nothing on patterns, reach or downloads. It has a list of its own, or merges would bury it. | |
| How is density shaded? | In five steps of three, as in the report, with the top 2% of the water with traffic darkest. | One grey, faded over two decades from the busiest cell, was too faint to read. |

On New York's week, fading the lines over the new shades made them vanish. The shades are now paler wherever there are lines.
The Speed column of a gate, which had been mended once, was still cut off there at 1280 by 800, because “No pattern” could not wrap.

The period's buttons moved to the bar, where no panel covers them. A step back from a pick no longer loads the page again.

`POST /v1/places` has no condition, so two saves within one round trip, or across a partition, keep only one. The page reads just before it writes, which closes the long window of a page that has stood open.

The tests are `tests/map/test_past.py` and `test_in_the_way.py`.
