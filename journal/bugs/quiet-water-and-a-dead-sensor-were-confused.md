# Quiet water and a dead sensor were confused

An independent model that tried the map in Chromium found a red "No sensor has been heard" while empty batches came each second. Ages stood still in a fleet without rows, and a stopped sensor's water did not go stale. Another model, which tested the operator's tools, found that `SensorSilent` never fired for a receiver that hears no vessel.

**Cause.** `/v1/fleet` looked only at streams that have a sector, which takes rows, and the page took its clock from those too. The metric made the opposite mistake, and took any saved batch for a vessel.

**Fix.** `node/reading/sensing.py` judges each craft once, from its streams and its card. The page, `status` and `wakemap_sensor_state` show that judgement, and the new alert `SensorDead` follows it. `wakemap_sensor_silent_seconds` is reset only by rows and vessels' reports. `/v1/fleet` gives the craft's clock and each craft's last watch.

The first try took the newest row's time from a body's components, which needs no state. It failed for moored vessels: rows that are only counted have no date. So each craft now looks every 5 s at whose rows have risen.

No craft can tell a broken antenna from empty water. Both are `quiet`, and raise `SensorSilent` after 15 minutes.

**Cost.** Nothing is added on the radio. Each look, and each scrape, reads each stream's header. That was not timed.

**Tests.** `tests/map/test_sensors.py`.
