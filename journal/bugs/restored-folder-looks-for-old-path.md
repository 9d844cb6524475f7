# A folder restored elsewhere looked for `ca.pem` at its old path

Found by an independent model that tested keys and certificates. `status`, `patterns` and `settle` with `--fleet` exited 1.

**Cause.** `running.json` holds an absolute path.

**Fix.** `Running.load` takes the `ca.pem` beside it. The file keeps an absolute path, since users' scripts read it. This costs nothing.

**Test.** `test_a_folder_restored_elsewhere_has_its_own_ca_and_vouches_for_craft_added_since`, in `tests/admin/test_trust.py`.
