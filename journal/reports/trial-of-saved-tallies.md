# Tallies that are saved with the batch, before 0.10.0

No row counted twice, and no fleet of the new release lost a day within two bad disks. There were seven finds, of which two were fixed during the trial.
Each script ran unchanged members as separate processes, failed at least twice, and passed with `--control`. The last code tried was 766ba41d.

## Finds

|Script|What happens|Trigger|Promise|Cause|Failed|
|---|---|---|---|---|---|
|`radio_page_skips_a_forks_part`|A third of a saved day does not reach the station in two minutes: 9,593 s are watched, for 14,400. It is listed as missing. A quiet day passes, and so do direct links.|On radios, one disk is rolled back without a trace during a busy day, while its keepers are off.|`missing` is empty once all has come, and a day survives two bad disks.|`Keeping.answer` and `_first` page by the last position. A fork's parts share that, so once the first fills the page of 4 kB, the others are never sent.|2 of 2|
|`retired_island_is_not_waited_for`|`whole=true` gives 200 with no `missing` and 0 passages. The day has 27 once the craft return.|Three craft save beyond a broken link, and are retired while out of reach.|A day is whole only if every craft has been heard since.|`Absences.first_days` leaves out retired craft, even those that have yet to hand over.|2 of 2|
|`upgrade_leaves_days_on_the_station_alone`|One lost disk takes three days, 30 s after `upgrade`. They are listed as missing.|A craft got a new card under 0.9.0, so only the station has its days.|Days are on three disks after `upgrade`.|`Holdings.take_over` deposits nothing at a station.|2 of 2|
|`retired_craft_of_0_9_0_takes_its_days`|`retire` exits 0 with no warning, and three days go. They are listed as missing.|`upgrade` advises to upgrade or retire a craft of 0.9.0. It is retired before a station has fetched from it.|Days survive a retirement, and the rolling upgrade.|Release 0.9.0 bequeaths no tallies, and `retire` does not look at the craft's release.|3 of 3, two of them as `upgrades.py retire-old`|
|`watchless_rows_of_the_same_minutes_vanish`|A lane has 0 passages for 6, with the margin `[0, 0]`. The day is whole, and its note says that no sensor watched. Release 0.9.0 does the same.|A caller without a `watch` sends rows of other water, for minutes that its craft has already covered.|Rows count on their own dates.|By reading: `OpenTally.add` calls `watch_as_before` only for new spans of time, and there are none.|3 of 3|
|`rough_day_is_outside_its_margin`, **fixed** by 658365d0|Two zones read 0.251 (0.205 to 0.297) for 0.417, and 0.434 (0.346 to 0.522) for 0.247.|On radios, a craft with a busy lane and scattered fast boats is retired, or loses its disk.|A rounded draft is right within its margin.|`sheets.rounded` raised any vessel time to 48 s, and the raster's one factor took that from the lane.|3 of 3|
|`mixed_releases_never_hand_over`, **fixed** by 26f7bc3c|A retired craft never finishes handing over, and a craft with a new disk then answers no reads.|A retirement during the rolling upgrade, in either direction.|Craft of the two releases work together.|`Item` gained a field, which changed the bytes of `bequest.LAST`.|2 of 2, once in each direction|

## Tests and checks

None became less strict without good cause. These did change:

- `test_open_bugs` runs its known failing seeds with `has_days=False`. That keeps the old seeds, but days are not checked in them.
- Storms allow 500 more bytes of memory for each tally, and deposit at 2,000 bytes a second, for 100 in a real fleet. So they do not test the real pace.
- The test of two stations now waits up to 90 s for them to agree, since one may begin with a rough draft. Both must be right throughout.
- The test of a lost day now takes three disks, and the test of an open bug on radios went with its bug.
- The storms' stations take every tally that reaches into a span, and never go through `Keeping.answer`. That is why they miss the first find.

## What held

- `trials.py`: rollbacks with and without a trace; a retirement followed by three pairs of lost disks; every disk lost in turn; second copies, joined and apart, with reboots and both disks lost. These ran on direct links.
- `storm.py`: five runs of 80 s, two of them on radios, with late batches, kills, pauses, cuts, lost disks and images. No day ever had more hours than were sent, and an old and a new station both ended whole and right.
- `upgrades.py`: a disk lost just after `upgrade`; a craft that was off during it, and later lost with a second disk; an upgraded craft retired among old ones; a station of 0.9.0 among upgraded craft.
- `rough_against_exact.py`, with the finer rounding: ten hours of New York's AIS had all 360 exact figures within the rough margins, and the firm ones within 9%. Two patrols held too.
- `odd_batches.py`: batches of six days, a discard and reboots gave the same passages with and without two lost disks.
- `busy_day_slows_saves.py`: a radar of 15 km on 300 kbit/s sent twice the bytes of 0.9.0, and a save after its keepers' death took 4.9 s, for 4.1. That was before the finer rounding.

## Leads

- The same paging should keep a craft's exact tally from a station, where a rough part of the same batches comes first.
- No margin knows that a day is rough. The scattered boats still read 14% high, near their margin's edge.
- A rounded watch may cross the thresholds of `tables._moves` or `_GLIMPSE_S`, and so change a day's hours.
- A craft that is sunk and not retired stops the sweeps, so each boot's spare draft should stay for good.
- Radios of 64 kbit/s, `--duty`, several hops, full disks and real power cuts were not tried.
