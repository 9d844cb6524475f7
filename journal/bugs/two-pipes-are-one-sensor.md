# Two trackers that each pipe into `wakemap feed -` add up

An independent model that tested `feed` read 81 vessels for 40.

**Cause.** A source is named by its host, folder, address and craft, and all standard inputs have one address. So their watch counted once, and their rows twice.

**Fix.** Pipes with one name take the lowest number that no running feeder has.

**Cost.** None.

**Test.** `test_two_feeds_of_standard_input_are_two_sensors`.
