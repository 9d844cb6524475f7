# Reading what a drone has

**Problem.** The readers were built for a boat with NMEA. Made-up inputs from a craft that flies showed four kinds of wrong row, each with
exit 0: swapped axes (30 degrees off), speeds left at 0, an own course of 90 minus the true one (up to 35 kn off), and relative bearings that
come 2 s late in a turn (459 m off). An autopilot's MAVLink, a camera's tracks, serial ports and pipes could not be read at all.

## Velocities that the positions contradict

The old check refused only a median error of over 45 degrees, and left out legs with a speed of 0.

| Rule | Real AIS that it wrongly refuses |
|---|---|
| Refuse over 15 degrees, or 10 to one side, on all legs | 11 of 3,403 slices |
| **The same, on legs that end with the velocity that they began with** | None |

The slices are the two New York files by vessel, by ten minutes and by vessel and hour. The first rule passed every test and both whole files,
so it looked right. All eleven had three to eight legs, of vessels that turn between their reports.

Four usual mistakes are also tried by name. One is named if undoing it cuts the error to a third, for any error of over 5 degrees.
On the first hour of New York, a swap, a mirror, radians, 13 degrees of variation, courses of 0 and speeds of 0 are all refused. Seven degrees get a warning.
Mending such a file silently was rejected: a tracker with swapped axes may have other faults, and `--positions-only` is one option away.

A live radar or table gets the same check over its last two minutes. Holding its rows until the first verdict would end the 15 to 40 s of wrong
rows at its start. But a kill would then lose them, and vessels at rest never give a verdict. That is open, and has a test that is expected to fail.

## The craft's own motion

Each source's velocities are added up along a leg and held against the fixes. A leg is wrong once it misses by 30 m before it has run 200 m.
One step adds at most 20 m, so that a jump of the fix is no contradiction. The first version weighed a step of a minute like one of a second, which by arithmetic
would have doubted a boat that meanders by 2.5%.

Taking the velocity from the fixes instead would give rows where there are now none. But it lags: by about 1.5 m/s at 15 m/s and 6 degrees a second, which is
half of a vessel's speed. So the targets are skipped, and the message names the sentence. A log is read again with the first verdict, and gives no wrong row.

Headings, velocities and fixes are kept for 10 s, and a target gets those of its own time. Carrying a turn forward was built and removed: where `HDT` comes before
`RMC` in each burst, it is stamped a second early, and the correction made a right row 6 degrees wrong. A reading that a turn has outdated now skips the target.
The latest reading stands within 0.25 degrees, 0.05 m/s and 5 m, so that jitter does not move rows that ledgers know. `$PASHR` ranks last for the same reason.
Of 149 sample files, all that 0.6.0 read rightly have the same fingerprints, keys and velocities.

## Positions only

A velocity leads from the mean position of the 10 s before a row to that of the 10 s after. Two running sums give that for all tracks at once.
A fitted line would need sums of t², which lose their digits over a long file. With 5 m of noise at 10 Hz, the median error is under 0.15 m/s.
On the first hour of New York it is 0.29 m/s from what the vessels broadcast, and 2.1 at the 90th percentile. The week's file gave 0.014, which proves nothing:
its velocities were derived from its positions. A live table has only the earlier half, so it lags by 5 s. `TLL` is still not read, since a radar sends it beside `TTM`.

## MAVLink

pymavlink's own stream parser would take a byte 0xFD in a log's time stamp for the start of a frame. So the three wanted messages are found by their headers, and
pymavlink checks and decodes each. They then travel as lines of text, so that the ledger's keys, the clocks and the radar needed no change.
A repeat is known by its content and by the time less `tslc`. Content alone would drop a moored vessel's fresh reports. No real autopilot was tried.

## Pipes and ports

| A pipe is | Why not |
|---|---|
| Always a file | A tracker's never ends |
| Always live | `zcat a.gz \| wakemap feed -` would count twice when run again, and give a log without times today's |
| A file if it holds a table | A tracker writes a table |
| **A file if it ends at the speed of one** | Chosen. A slow download is taken as live, which the manual says |

A serial port needs eight lines of `termios`, so pyserial is not used. The unit's `DeviceAllow` was not run under systemd: its test has the unit's user, groups and
system calls, with a pseudo-terminal.

Signal K's log, gpsd's JSON and canboat's form are refused with a command, not read. gpsd's does not tell the craft's own reports from other vessels', and the others may not.
The commands ran with jq and canboatjs 3.20, whose field names were not those that I had guessed.

## Cost

CPU seconds, three runs in turn on a busy machine.

| File | 0.6.0 | Now |
|---|---|---|
| A table of 819,000 rows | 4.3, 3.4, 3.7 | 3.7, 5.4, 3.4 |
| 100,000 lines of AIS | 2.2, 2.4, 1.7 | 1.8, 2.2, 2.0 |
| 57,600 radar targets, all 2 s late | 3.2, 3.5, 3.0 | 3.4, 4.7, 4.7 |

The radar took 6.1 and 7.1 s until the targets of one sweep shared the craft's past.
