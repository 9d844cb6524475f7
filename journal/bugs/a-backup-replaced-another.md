# A backup replaced another

**Found by** an independent model that tested the operator's tools.

**Symptom.** Of two runs with one name, the slower replaced the other's finished file. SIGTERM left a draft behind.

**Cause.** The name was checked at the start, and taken at the end.

**Fix.** The name is created exclusively just before the rename, which also works on file systems without hard links. SIGTERM ends the command as Ctrl-C does.

**Test.** `admin/test_backups.py`, `test_a_backup_that_cannot_finish_leaves_its_folder_as_it_is`.
