# A feeder's name, and its receivers' clocks

## Clones and containers

A live feeder's sources were named by the host name, the folder and the command. Two boards from one image shared that name and passed for one sensor, so a lane of 8 vessels read 15 to 16.
A container that was made anew got another name, and waited 40 to 51 s for the water that its former self still owned.

| Name it by | Verdict |
|---|---|
| A random id in its folder, or `/etc/machine-id` | An image that was ever started has one too |
| The boot | It tells any two machines apart. But a body merges the stays of different sources last, so a craft's reboots would crowd out its detail |
| A craft that notices two callers of one name | Clones at different craft would each take the other's claims for its own |
| **The host name and the makers' hardware addresses; the boot only if it has none** | Chosen. A container's or a virtual machine's address is made up, and may be the same on every host |

A name can still change, so the feeder remembers its last one, and for ten minutes does not wait for that one's water. A clone of a running feeder remembers a name that is alive.
Both then send the shared water for that long, each with its own watch, so rows double and vessels do not (`tests/feeder/test_machines.py`).

## Receivers whose clocks disagree

Three receivers sent one lane of 20 vessels to one feeder, for 150 s on a simulated clock. Their clocks were (0, 25, -40) or (0, 45, 90) s off. Vessels reported every 2 or 10 s, and there were four patterns of who heard what.

| The receivers are | Vessels before | After | Rows for each report, before | After |
|---|---|---|---|---|
| Three hosts | 11.3 to 23.6 | 20.0 to 20.3 | 0.92 to 1 | 0.95 to 1 |
| Three sockets of one host | 14.2 to 24.9 | 20.0 to 20.3 | 0.16 to 2.7 | 0.95 to 1 |

The rest of the reports were heard by none. Each report had the time of whichever receiver gave it first, so the newest time leapt ahead, and the source passed for a replay.
One host's sockets also share a clock, so copies that were dated over 30 s apart passed for new reports.

We first meant to keep an offset for each sender. But a sender's port may change with every datagram, and a late link looks like a slow clock. One report that two receivers date apart has neither doubt.
From then on all AIS is dated by its arrival, on one of those clocks (`readers/skew.py`). Receivers with no report in common are left alone, and read 20.0 before and after.
