# Times that lay a thousand times too close were saved

**Found by** an independent model that tried outside formats.

**Symptom.** Unix seconds were taken for milliseconds, so 2.3 hours became 9 s of 1970. `feed` saved them, and a gate read 1,315 an hour for 10.

**Cause.** No track lasted long enough for a leg, so nothing was checked.

**Fix.** Each vessel's way along its stated course is added up beside what its speed allows. A source is refused if three quarters of its steps are of vessels that get on fifty times as fast. Judging single steps missed dense tracks, whose steps are within the noise.

**Test.** `readers/test_partial_faults.py`.
