# `restore` replaced newer days

**Found by** an independent model that tested the operator's tools, and by another that tried outside formats.

**Symptom.** A folder had lost only `ledger.db`. `restore` wrote the backup's `history.db` over the newer one, and seven days of ten were gone.

**Cause.** Only `ledger.db` counted as data.

**Fix.** Any file of the ledger, the checkpoint, the shelf, the past or the events that is not empty makes it refuse, and it names those files.

**Test.** `admin/test_backups.py`, `test_it_replaces_no_file_of_a_folder_that_has_lost_its_ledger`.
