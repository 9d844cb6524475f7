# Naming sent the operator key

**Found by** an independent model that tested the operator's tools.

**Symptom.** `wakemap name` sent the fleet's operator key to a craft, though the administrator's commands promise to send no secret.

**Cause.** It looked the pattern's id up through the ordinary client.

**Fix.** The call for one pattern also takes the authority's proof for a single call, as the roster's does. Craft of 0.9.0 refuse that, so while only those answer, an id is not checked, as when none runs.

**Test.** `admin/test_late_guards.py`, `test_naming_a_pattern_sends_no_key_and_still_checks_the_id`.
