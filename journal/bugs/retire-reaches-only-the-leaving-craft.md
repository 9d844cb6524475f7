# A `retire` that reached only the leaving craft got no further

Found by a review. It was recorded, and exited 1.

**Cause.** The new `ca.pem` refused that craft, and a retired craft passed nothing on.

**Fix.** The command calls it under the earlier `ca.pem`, and it hands the roster over first. With `--stolen` nothing
changes.

**Test.** `test_the_leaving_craft_alone_passes_the_roster_on_unless_it_is_stolen` in `tests/admin/test_retiring.py`.
