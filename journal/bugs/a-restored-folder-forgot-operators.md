# A restored folder forgot the operators

Found by an independent model that tested the tools. A folder that had caught up did not list an operator who was added after its backup, and a new operator key locked her out.

**Cause.** Adding an operator left no trace in the roster.

**Fix.** From format 9 the roster lists the operators, and joins them by union. Adding one therefore sends a new roster, which is about ten bytes longer.

**Test.** `tests/admin/test_operators.py`.
