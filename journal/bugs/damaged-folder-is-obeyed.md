# A damaged folder discarded the wrong craft

Found by an independent model that tested the fixes to the administrator's commands. After one flipped bit in `fleet.json`, `keys` discarded another craft's 2,000 rows.

**Cause.** The checksum covers only what every bundle shares.

**Fix.** A command compares the folder's craft, retirements and discards with the signed roster of the same version in its bundles, and refuses if they differ.
A folder without bundles, and damage to other fields, still go unchecked.

**Test.** `test_a_folder_that_names_the_wrong_craft_is_refused`.
