# A radar's second fleet gets no targets until both feeds have met their fleets

It was a known cost of the fix for a radar that counted twice: a feed that had never met a craft held the radar against every fleet.

**Fix.** Such a feed records the targets, with the other feeds that took them. When it meets its fleet, it drops those that a feed of that fleet took, or one that met it earlier.

**Left.** Two feeds of one fleet, with different keys, double those targets if neither had ever met it and the first to do so ends before the second does.

**Test.** `test_a_radar_counts_once_in_each_fleet_though_its_feeds_had_not_met_theirs`.
