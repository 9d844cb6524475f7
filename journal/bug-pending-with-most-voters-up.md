# Three of five voters were not enough

An independent model that tested the core found that the manual's "most voters" was wrong for odd numbers.

**Fix.** Two quorums must share two voters. A bare majority does that with every larger quorum, and with any other bare
majority that has the same two. So it is a quorum if it has the first two, keepers first. [No more can be allowed.](waits.md)

**Test.** `test_a_bare_majority_with_the_keepers_decides_a_batch`, and `terms.pml`.

**Cost.** An odd number of voters happened to survive an unnoticed old origin and two bad voters. Now it is one, as for an even number.
