# A slow sensor without ids was never listed after a fast one

An independent model that tested the answers found it. The tracker waited 20 of its learned intervals for a track's next row, so it could never learn a longer one. Once hardly any row continues a track it guesses 20 s again, and learns afresh from the first tracks that form. Widening the gate alone listed only half of the rows, since the first track closed it again.

**Test.** The first of `tests/model/test_odd_sensors.py`.
