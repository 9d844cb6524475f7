# Scans six minutes apart gave a third of the vessels

An independent model that read the new clock found it before the release. The cause, the fix and the test are under "A second reading" in
[Rows in any order, on any clock](../order-and-clocks.md).
