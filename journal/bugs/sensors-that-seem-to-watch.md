# Six ways in which `feed` gave a wrong map without a word

An independent model that tested `feed` on real fleets found them. Each ended with status 0 and no warning. The figures here are from `tests/feeder/test_blind_sensors.py`, which repeats them without a fleet on a lane of 60 vessels an hour.

## A plotter repeats a radar's targets

A plotter that passes `$RATTM` on as `$IITTM` doubled the rows, and the gate read 124. `Heard.check` knew a repeat by its whole sentence and its track, and both hold the talker.

**Fix.** A target whose every field has just come from another talker of the same sender takes that talker's track, and is then a repeat like any other. It keeps that track until it is lost, since a second track of only the sentences that the radar's own line dropped would stand for the time between them. The first talker's tracks, and so its fingerprints, are as before. Two real radars differ in some field, and keep their rows.

**Cost.** Each sender's last 4,096 sentences are kept.

**Open.** A plotter that rewrites a field passes for a second radar. So does one whose sentences have no time and come over a second late, though only its rows then count twice, and not its vessels. Comparing places instead could drop a real radar's rows.

## A live radar whose targets are skipped

Once its heading was lost, or it was set to relative vectors, the feeder skipped every target, but went on stating its disc: 470 s were watched for 200. Any `TTM` counted as a sign that the radar runs, and a radar that runs is believed to see empty water after two minutes.

**Fix.** A radar whose target cannot be placed, ten seconds after the last that could, states no watch until one is placed again. That is what already happened when its velocities were contradicted. It lasts through the quiet time between vessels, or a thin lane would be watched only while it is empty. A target that merely lacks a range, speed or course says nothing of the others.

**Cost.** If the fault ends in empty water, that is not watched until the next target.

**Open.** A source says once for all its hosts whether a radar runs. So beside a host that has given good targets, one whose targets are skipped still watches.

## A live radar in standby

The same happens if it sends only `OSD`.

**Open.** No sentence says that a radar is in standby, so these are also the lines of one that runs and has no target. Taking `OSD` out of `_OF_RADAR` mends this case, but a running radar would then watch nothing from when three vessels leave together until the next comes, and nothing after twelve quiet hours. That trades one wrong map for another, and was not done.

## A patrol's log that begins or ends with fixes alone

With the sensor off for the first or last hour of an hour and a half, the gate read 20. The same hour in the log's middle is an outage. A moving log's watch spans its fixes, but `_outages` looked only between its first row and its last.

**Open.**

## Outages of two to five minutes in a file

With 270 s missing in each 370, the gate read 22. Gaps of 60 s and of 360 s give 60. A craft lets a row stand for two minutes at most, and a file's outage takes five, so the time between is watched and no row stands for it.

**Open.**

## A tracker that names some vessels by MMSI

A table that lists each vessel once, by MMSI if it has one, gave 30 when half had one. `Table._by_ais` goes by row, so the file is two sensors, and where AIS and a radar watch the same water the larger density stands. `--no-ais` gives the right map.

**Open.**

## A patrol whose fixes are two minutes apart

On a lane of two vessels an hour the gate read 5.8. In a moving log, a minute without a fix or a row is not watched, so only the time with vessels counts.

**Open.**
