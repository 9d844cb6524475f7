# Ten lone rows joined two lanes

An independent model that tested the answers found it. Their piece was linked to both, and the lanes were too far apart to object. A piece of under 20 rows now keeps only its best link to much larger ones.

**Test.** `test_lone_rows_across_parallel_lanes_neither_join_them_nor_make_another` in `tests/model/test_odd_sensors.py`, on 40 seeds.
