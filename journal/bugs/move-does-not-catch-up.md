# `move` from a restored folder trusted a retired craft

Found by an independent model that tested the operator's tools. Its `browser.pem` vouched for a retired craft, and not
for an added one.

**Cause.** It never asked the fleet.

**Fix.** It catches up like any command, at up to 4 s for a craft that is off. With none in reach it goes on and warns,
since every host may have changed.

**Test.** `test_move_catches_up_first_and_needs_no_craft` in `tests/admin/test_restoring.py`.
