# A right live source with noisy positions loses rows

An independent model that tested `feed` saw 3 of 900 rows skipped under 30 m of noise. Looking for the same mistake elsewhere showed worse: the check of a whole source could skip a fifth of its rows.

**Cause.** A miss was judged against the speed alone. A live source is checked every 10 s on a few legs, so scatter soon passes for a fault.

**Fix.** Each leg has a *blur*, from how far fixes lie off the line between their neighbours. One vessel is wrong only by three blurs. Under a hundred legs, so is a source only by more than their number makes likely.
A wrong live vessel is also mended from its positions, as in a file, so a false verdict costs no row.

| Noise, interval and vessels; twelve seeds from 160000 | Rows | Skipped before | With only the single vessels mended | Now |
|---|---|---|---|---|
| 30 m, 10 s, 15 | 10,800 | 2 | 0 | 0 |
| 10 m, 2 s, 6 | 21,600 | 30 | 30 | 0 |
| 20 m, 5 s, 3 | 4,320 | 102 | 102 | 0 |
| 15 m, 10 s, 2 | 1,440 | 149 | 149 | 0 |

**Cost.** A small fault in a short, noisy source is found later, or not at all.

**Tests.** `test_noise_makes_no_live_vessel_seem_wrong` and `test_one_wrong_target_of_a_live_source_goes_by_its_positions`.
