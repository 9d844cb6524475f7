# The page counted stations as disks

**Found by** an independent model that tried the map page.

**Symptom.** Three craft and a station lost one craft. The page said "Live", while every batch was refused.

**Cause.** The bar counted all members within reach towards the three that a save takes.

**Fix.** It counts only craft.

**Test.** `map/test_fleet_view.py`, in a real browser.
