# One wrong row took a small batch's time

An independent model that read the new clock found it before the release. The cause, the fix and the test are under "A second reading" in
[Rows in any order, on any clock](../order-and-clocks.md).
