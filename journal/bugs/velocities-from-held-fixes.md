# Held, rounded and shared fixes gave wrong velocities

An independent model that fed inputs of kinds that people have found it. For vessels at 10 kn, a fix held for 30 s gave no traffic, polling gave 17.4 kn, six digits gave 5.0, shared ids 23.8, the track -1 14.1, and times without seconds 1.7.

**Cause.** Velocities came from neighbouring rows. A step after a hold passed for a jump, and a leap between two vessels for a step.

**Fix.** Vessels are parted first, by the nearest one that could have come there since it last moved. Each axis's steps are then spread over their holds, unless a hold is 2.5 times as long as its neighbours, which makes it a stop. All those files give 10.0 kn, but the one without seconds, which is refused. Sparse tracks that still leap to and fro are refused too, and -1 is no track. On New York's week the median miss from the reported velocity went from 0.0141 to 0.0147 m/s.

Right velocities were not enough: rows that stayed at their held places gave a gate of 10 an hour for 30. So a file's rows are carried on from the fix, and keep the fingerprints of their written places. A pipe's stay where they are written, since they are known again by that alone.

A hold with no neighbour was first taken for a stop, which left 0 and 15 kn in short tracks. A live track still reads as at rest during its first hold, since nothing yet tells it from a moored boat.

**Test.** `readers/test_coarse_tracks.py`.
