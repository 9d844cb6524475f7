# Six false things on the map page

An independent model that tested the page in Chromium found them in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| "Open at" a craft that had been open before showed 32 patterns after 33 | The browser copies that craft's old storage into the new tab. The page found a key there, and never asked its opener for the token | The token is no secret, and goes in the address. No message has to arrive in time |
| "No sensor has been heard for 2221 d", a minute after a file and a restart | For a batch from before the boot, the rows' own time stood for when it came | The silence is the time since the batch reached this craft, which is always a lower bound. `sensors_heard` says whether it is more than that |
| A fleet that had never heard a sensor was "Live" for two minutes | The same figure began at the boot | It is "Listening" |
| Old lines with no notice, when `/v1/flows` was reset | Only a 5xx counted | Any failure, or 20 s without a reply, gives a notice |
| The present's list under "All time", while grey | The button changed at once, and the picture only with a reply | What is not of the chosen period is hidden |
| After a reload at a craft that refuses, no other was offered; `?key=` stayed in the address | The list came only with a reply; only the fragment was read | The list is stored; the query is read too |

The cost: after a restart, a fleet that has long been silent says "Listening" for two minutes before "Sensors silent".

The tests are `tests/map/test_nothing_false.py`. `test_a_map_whose_sensors_are_silent_is_not_live` had required the false figure: 13 minutes
of silence for rows that had come seconds before. It now requires "Listening", and then the true figure.
