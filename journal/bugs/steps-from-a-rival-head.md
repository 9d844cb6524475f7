# A craft kept asking for steps from a rival head

Storm 77054 never agreed. Two heads of one craft had the same count, and a craft held the one from which its neighbours' steps did not start.
An ask carried a mark but no epoch, so it got those steps again twice a second.

Misfits lead to asking for the whole, but none was counted. Where steps are not plain batches, a reader cannot tell where they end.
It took their start for the sender's version, and so concluded that the sender had nothing new. That also made it forget the sender as a holder.

Now steps that do not fit never count against their sender's version, and are a misfit wherever they start at or before what is held.
`test_catching_up.py` has the scenario: an image flies on each side of a partition. It failed on all three seeds before.
