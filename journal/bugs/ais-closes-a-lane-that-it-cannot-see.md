# An AIS receiver's silence closed a lane of boats that have no AIS

An independent model that tested the answers found it. The lane was dormant an hour after the radar had left, and all time read 10 crossings for 60.

**Cause.** Silence counted AIS's seconds in full. Exposure counted them for at least a twentieth, which after two days outweighed the radar's half hour.

**Fix.** One ratio weighs AIS everywhere, with no floor. The floor had also capped a second error, which the sweep then showed: AIS that grazed a lane had rows there and next to no exposure, and one zone read 4.3 times the truth.
So the kinds may differ by half a cell's vessel time before that counts, if one of them has a rim on the pattern. That zone now reads 1.6 times the truth at most.

**Test.** `tests/model/test_kinds.py`.
