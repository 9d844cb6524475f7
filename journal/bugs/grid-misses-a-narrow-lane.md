# A grid of densities missed or multiplied a narrow lane

An independent model that tested exports found it. A lane of 4.9 vessels read 0.03 or 16.7, by where it lay between the rows.

**Cause.** Each cell had the density at its centre.

**Fix.** A cell has its share of the sample of vessels that zones count, in `/v1/density`, both CSV files and NetCDF. Each draw is spread over a box of at least 30 m, and the boxes are integrated exactly, by running sums of their edges. Without that least size, New York's lone rows showed as bright dots at 11 m a cell. Averaging points within each cell was not built: points 30 m apart would be 1.8 million for the default area.

**Costs.** A cell no longer equals `/v1/velocity` at its centre. In New York their means differ by 4% over the Upper Bay, and by 15% over the harbour at 370 m, where points miss the channels. A cell whose centre was never watched, but which has vessels, now counts as watched, or its vessels would be lost. The first version asked at their mean place, which a tester showed to lie between two small sensors. An export makes one more call for each 200 by 200 cells.

**Test.** `export/test_water.py`, the tests of cells against zones and of any step. They replace the check that each cell equals its centre, which stated the bug.
