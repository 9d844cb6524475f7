# Exports held more or less than was asked

Independent models that tested the clients found these.

| Fault | Cause | Fix |
|---|---|---|
| `--pattern ID` had every lane's density: 22 vessels for 2 | Only the candidates were chosen | `/v1/density` takes `patterns`. Scaling by the candidates' weights would fail where a lane passes between the points |
| A lane 1.5 km outside the area had 9.1 of its 20 vessels, or none | The grid's ends were rounded inwards | They are rounded outwards |
| An empty map's NetCDF had `time` 0 | Nothing was ever watched | It has the time of the export |
| NetCDF's `period` said "present" under `--at` | The option's default | It says "at" |

**Tests.** `export/test_choices.py`, and the growing grid in `export/test_water.py`.
