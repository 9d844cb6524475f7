# Two discards of one craft were taken for one

Found by an independent model that tried to break the new `retire` and `discard`. Two copies of the folder each made
generation 1, and the 3,000 rows between the commands stayed. [The join](../rival-rosters.md) went by the number alone.
With two moments it now makes the next generation, dated when the rosters meet, so good rows up to then go too.
`test_two_discards_of_one_generation_make_a_third` in `tests/admin/test_restoring.py` shows it.
