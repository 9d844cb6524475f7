# Another ledger was told the wrong thing about a file

The model that wrote the marks listed these as open. Rows of unknown fate were reported as saved, with exit 0. A file counted twice after 2,000 other runs,
or if 0.5.0 had fed it and its days and months were now read the other way.

**Cause.** A mark was `saved` once no row waited. The oldest marks were dropped. A mark of 0.5.0 was looked for only in its own hours.

**Fix.** [Such marks now refuse the file](../same-bytes.md#forgetting-nothing-in-bounded-space).

**Tests.** `sensors/test_other_ledgers.py`.
