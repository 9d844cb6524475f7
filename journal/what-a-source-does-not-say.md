# What a file or a radar does not say about its watch

No file says when its sensor was off, and no sentence says that a radar is in standby. The feeder guesses, and [the old guesses](bugs/sensors-that-seem-to-watch.md) gave as few as a quarter of a lane's vessels.
The rule is now that the feeder decides what the rows show, and leaves the rest to the margins. The figures are vessels an hour at a gate, with the margin in brackets.

## What the rows show

| Case | Before | Now | Truth |
|---|---|---|---|
| A plotter repeats a radar, reworded | Twice the rows | Each row once | |
| One of two hosts has its targets skipped | 898 s watched | Within 15 s | 300 |
| A radar's own fixes end, while another host's go on | 470 s watched | Under 250 | 200 |
| A radar goes to standby with three vessels in plain sight | 470 s watched | Under 220 | 200 |
| A distant station fails again and again | Its outages were watched | Within 15% | 60 |
| Two rows are dated hours late | 19.9, and 1.1 for the present | 59.6, and 56.8 | 60 |
| A log's rows before its first fix | Outside their watch, and so off the map | Inside it | |
| Three excerpts between whole files | 15.6 (10.7 to 24.7) | 35.9 (10.6 to 84) | About 33 |
| AIS thinned to ten minutes from each voyage's first report | 1.33 of the vessels | 1.04 to 1.12 | 1 |

**A plotter's repeats** were known by their text, and are now known by place and velocity. A copy that comes late is placed from a craft that has moved on, so the offset from the radar is compared too.
Two real radars that see one vessel now share its track, which is right, since the vessels of one source add up.

**Rows beyond the fixes.** The disc stays at the nearest fix until a row lies out of range, and then moves just far enough. It moves at 30 m/s at most, so a stray row cannot carry it off.
One pull for each ten seconds left rows at the rim outside, and four do not.

**Misdated rows.** A row with no other within five minutes now ends no outage. That was tried and taken back before, since the quiet hours of thin AIS can then pass for outages. The low reading now holds that history.

**Thinned AIS.** A voyage's first row stood for a whole interval, which is right for scans. If thinning begins with the voyage, only half is right. First rows then lie at one place, where scans spread them over an interval's sail.
Transponders that report every ten minutes in their own phase still read 0.99 to 1.00. Fixed bins read 0.89 to 1.19, as before.

## The margin allows for only one silence

I expected the margins to hold all the rest. But the high reading takes off only a lane's longest pause, so it missed wherever a sensor failed twice. That is why stations, excerpts and standby got rules of their own.

I tried to delete the guess that a small file watches its ledger's water, since the low reading allows for any number of silences. Ordinary input got far worse. These are three days of New York, over the same rows as one file, in 35 squares of 5 km.

| A small file watches its ledger's water | Hourly files: all vessels | The worst tenth of squares | Files of three hours | Of a quarter hour |
|---|---|---|---|---|
| Unless its vessels cross its edge, as in 0.8.0 | 1.22 | 1.38 | 1.06 | 1.24 |
| Never | 2.07 | 8.5 | 1.21 | |
| Nor if three vessels keep to a quarter of it | 1.34 | 1.58 | 1.06 | 1.29 |
| **Nor if more keep to a quarter than chance explains** | 1.22 | 1.38 | | 1.29 |

The margins held the single file's figure in every square, but for two under "never".

## What is left to the margins

| Case | The other history | Answer | Truth |
|---|---|---|---|
| A distant station falls silent for good | Its lane has closed | 14.9 (9.7 to 85) | 60 |
| A lane 330 m outside an earlier file's outline; 150 m | It was in sight, and empty | 28 (20 to 76); 14 (9.8 to 75) | 55 |
| Hourly files of one vessel an hour | The sensor was off between them | 4.5 to 6.8 (0.4 to 11.7) | About 1 |
| Other vessels of the same hours, from another ledger | They are the same vessels | 31 (23 to 82) | About 60 |
| A radar sends only `OSD` after its vessels have left | The water is empty | 19.5 (10.7 to 81) | 60 |

A live radar's source is named `guessed`, which gives its lanes the high reading, with one pause for each day. Where such a silence goes on, the margin of the present reaches from 0 to over 80.

**Still beyond the margin** are silences that repeat and that the rows do not show: a file's station that fails several times with under three vessels in sight, a radar that does so within a day, and several excerpts of a few vessels each.
Their rows are those of a ferry that rests at night. A high reading that allowed for them would widen every such ferry's margin several times.
