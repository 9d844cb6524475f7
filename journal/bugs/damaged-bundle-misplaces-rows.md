# A damaged bundle put a craft's rows 11 km off

Found by an independent model that tested failing disks. One flipped bit in `craft.json` changed the area's latitude. The craft started without a word, and its lane lay 11 km south on every other craft's map.

**Cause.** Nothing signed or checked the area.

**Fix.** The signed roster has a checksum of the fleet's id, area and token secret. A craft checks its bundle at its start, and stops whenever a later roster shows it to be damaged. The commands check `fleet.json` and the folder's bundles likewise.

A checksum in the bundle was the first idea. But installed bundles are never written again, so it would have guarded only new fleets. The roster reaches old bundles too, at the `wakemap keys` that ends an upgrade.
A craft refuses a command's roster whose checksum is not its own, or else one damaged folder of 0.7.0 could stop the whole fleet.

**Left.** Rows that a damaged craft has saved before then stay where it put them, until it is discarded. Addresses are not checked, since a wrong one changes no answer.

**Cost.** 14 bytes of the roster.

**Test.** `tests/admin/test_damaged_files.py`, which flips a bit in every byte of a bundle.
