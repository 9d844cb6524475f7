# Velocities that the positions contradict were saved

An independent model that reviewed the code found it. A table in feet gave 16.4 m/s for 5, with a warning. Others found that swapped axes passed in silence at 3.5 kn, at 30 frames a second, or in a file's last 45%, and that an autopilot's tenths of a knot gave 1.9 kn for 10.

**Cause.** A factor without a name was only a warning, and skipped the check of courses. Legs were 15 s long, within one block, and judged all together. Live AIS was never judged.

**Fix.** See [the design](../holding-velocities-to-positions.md). `--speed-unit` has `ft/s` and `cm/s`, and also applies to MAVLink.

**Test.** `readers/test_motion.py` and `readers/test_mavlink.py`.
