# An administrator's fast clock took a good backlog

Found by an independent model that tested the fixes to the administrator's commands. With that clock 15 s fast, a craft that then lost its disk put all 2,400 rows of the next 12 s in `other`. No release had this.

**Cause.** A new disk had only the administrator's date for the discard, and compared other machines' clocks with it.

**Fix.** The command also reads the craft's own clock, and the roster carries both dates. The one that takes fewer rows counts. For a craft out of reach, the median of up to three others serves.
It costs one more call, and 9 bytes of the roster. If the craft's clock was slow at the discard and is set right later, a new disk learns that much of the bad backlog.

**Tests.** `test_an_administrators_fast_clock_takes_no_good_backlog_from_a_new_disk` and `test_it_is_also_dated_by_the_fleets_clocks`.
