# One lost disk lost the batches of an island

An independent model that tested saving cut three of sixteen craft off, and had one save 5,600 batches on as many feeds. That craft then lost its disk.
After the heal the fleet counted 2 of 5,602 batches, and the reads of both keepers had gone backwards.

`Cold.trim` deleted all but 16 pages on any disk that was no ward, and nothing checked that a ward had them. The oldest were on the lost disk alone.
`sort_out` then set the island's head aside for the newer one.

The disks of a save now keep its pages for good, and reads never leave a head that they have shown. [Pages for good](../pages-for-good.md) has the options and the costs.
`test_keepers_that_are_no_wards_keep_the_pages_of_an_island` in `tests/replication/test_pages.py` shows it.
