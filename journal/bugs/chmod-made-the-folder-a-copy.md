# `chmod -R` made the fleet's folder pass for a copy

Found by an independent model that tested the operator's tools. With half the fleet laid up, `replace` and `add` were refused, since the folder "may be a restored copy".

**Cause.** The folder knew itself by the `ctime` of one file, which any change of mode or owner moves. A save that was cut short between that file and `fleet.json` did the same.

**Fix.** It uses the file's `Identity`, as a craft's data folder does, and two names in turn. A folder of release 0.9.0 has only the `ctime`, until its first command.

**Test.** `tests/admin/test_copied_folders.py`.
