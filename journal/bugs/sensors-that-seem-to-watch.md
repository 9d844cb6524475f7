# Ways in which `feed` gave a wrong map without a word

An independent model that tested `feed` on real fleets found them. Each ended with status 0 and no warning. The figures here are from `tests/feeder/test_blind_sensors.py`, which repeats them without a fleet on a lane of 60 vessels an hour.

[A later entry](../what-a-source-does-not-say.md) deals with what this one calls open.

## A plotter repeats a radar's targets

A plotter that passes `$RATTM` on as `$IITTM` doubled the rows, and the gate read 124. `Heard.check` knew a repeat by its whole sentence and its track, and both hold the talker.

**Fix.** A target whose every field has just come from another talker of the same sender takes that talker's track, and is then a repeat like any other. It keeps that track until it is lost, since a second track of only the sentences that the radar's own line dropped would stand for the time between them. The first talker's tracks, and so its fingerprints, are as before. Two real radars differ in some field, and keep their rows.

**Cost.** Each sender's last 4,096 sentences are kept.

**Open.** A plotter that rewrites a field passes for a second radar. So does one whose sentences have no time and come over a second late, though only its rows then count twice, and not its vessels. Comparing places instead could drop a real radar's rows.

## A live radar whose targets are skipped

Once its heading was lost, or it was set to relative vectors, the feeder skipped every target, but went on stating its disc: 470 s were watched for 200. Any `TTM` counted as a sign that the radar runs, and a radar that runs is believed to see empty water after two minutes.

**Fix.** A radar whose target cannot be placed, ten seconds after the last that could, states no watch until one is placed again, or the heading or motion that it lacked is back. That is what already happened when its velocities were contradicted. It lasts through the quiet time between vessels, or a thin lane would be watched only while it is empty. A target that merely lacks a range, speed or course says nothing of the others.

A first version also waited for a target after a missing fix or heading had come back. An independent model showed that a thin lane then lost its quiet time, and read 76 for 18. A missing fix is now left to the rule that no disc is watched without one.

**Cost.** If the radar is set back to true vectors in empty water, that is not watched until the next target.

**Open.** A source says once for all its hosts whether a radar runs. So beside a host that has given good targets, one whose targets are skipped still watches.

## A live radar in standby

The same happens if it sends only `OSD`.

**Open.** No sentence says that a radar is in standby, so these are also the lines of one that runs and has no target. Taking `OSD` out of `_OF_RADAR` mends this case, but a running radar would then watch nothing from when three vessels leave together until the next comes, and nothing after twelve quiet hours. That trades one wrong map for another, and was not done.

## A patrol's log that begins or ends with fixes alone

With the sensor off for the first or last hour of an hour and a half, the gate read 20. The same hour in the log's middle is an outage. A moving log's watch spans its fixes, but `_outages` looked only between its first row and its last.

**Fix.** If three vessels under way vanish with the last scan, within three quarters of the range, and the fixes go on for five minutes, the watch ends with the rows. The same holds for its start. The gate reads 60. The rule for the middle was not simply extended: it takes a patrol that sails away from a busy lane for an outage, and so would have changed ordinary logs. With fewer than three vessels, nothing tells a sensor that is off from empty water.

## Outages of two to five minutes in a file

With 270 s missing in each 370, the gate read 22. Gaps of 60 s and of 360 s give 60. A craft lets a row stand for two minutes at most, and a file's outage takes five, so the time between is watched and no row stands for it.

**Fix.** A silence of over two minutes is an outage if three vessels sailed through it, each of which usually reports far more often. Gaps of 130 and 200 s now give 60 and 61. A case of `test_a_file_watches_each_place_of_its_water_once_but_for_its_outages` had such a gap as watched. It now has it as an outage, beside two new cases that stay watched. In the real week of New York the rule finds one outage: 251 s without a row, after an hour of 1,118.

**Open.** With fewer than three such vessels, or without ids, it is still empty water. The gap of 270 s is such a case, since this lane's voyages take only 400 s. Lowering the five minutes for all would take the lulls of ordinary files for outages.

## A tracker that names some vessels by MMSI

A table that lists each vessel once, by MMSI if it has one, gave 30 when half had one. `Table._by_ais` goes by row, so the file is two sensors, and where AIS and a radar watch the same water the larger density stands. `--no-ais` gives the right map.

**Open.** A table that lists a vessel both by its MMSI and as a target has the same kinds of ids, and is right only as two sensors. So one kind for each table would count those vessels twice. The two differ only in whether targets follow the AIS tracks, which `Echoes` works out for logs. Using that for tables was not tried.

## A patrol whose fixes are two minutes apart

On a lane of two vessels an hour the gate read 5.8. In a moving log, a minute without a fix or a row is not watched, so only the time with vessels counts.

**Fix.** That minute is now one and a half of the log's usual intervals between fixes, if that is longer, up to five minutes. The gate reads 2.0. Logs with a fix at least every 40 s are read as before.

**Open.** Fixes over five minutes apart say too little of the craft's way. At six minutes the gate reads 7.9.

## A patrol's log that lacks fixes for a while

With none for the first 20 minutes of four hours, a lane that was passed with good fixes read 37. The range is taken from each row's distance to the craft, also where the craft's place is only that of the nearest fix.

**Open.** [A patch](../patches/a-range-only-beside-fixes.patch) takes the range only from rows within a minute of a fix, and the gate reads 58. It was taken back: an independent model showed that the other rows then lie outside their watch. Of 2,869 rows, 1,007 went to `other`, and a lane that was passed without a fix was gone. That time needs a water of its own, such as the outline of its rows. It is now watched about the nearest fix, which `tests/feeder/test_watching.py` shows.

## One of two distant stations fails

A table has two stations 15 km apart. If one stops after a quarter of the time, its lane reads 15. Each group of rows has its own water, but outages are found for the whole file.

**Open**, and not tried. Outages for each group would also change every ordinary file of several groups. Separate files for the stations give the right map.

## A few misdated rows

One row that is dated hours late does no harm. With two, the hours between them are watched, and the gate reads 20: any row ends an outage, and the next silence has no three vessels beside it.

**Open.** [A patch](../patches/a-lone-row-ends-no-outage.patch) lets no row end an outage that has no other within five minutes, and the gate reads 60. But thin AIS has such rows from the edge of its range, and its quiet hours would then be outages.
