# `pack` gave out an old bundle

**Found by** an independent model that tested the operator's tools.

**Symptom.** A restored folder packed a card that took revoked keys until it met the fleet, and whose own sensor key was then dead.

**Cause.** `pack` was the one command that asked no craft.

**Fix.** It catches up first, as `move` does, and takes `--api`. It still packs while no craft runs, since a new fleet has none. Where the hosts do not answer at all, each `pack` now waits up to 4 s for them.

**Test.** `admin/test_late_guards.py`, `test_a_restored_folder_catches_up_before_it_packs`.
