# Installing 0.9.0 as a newcomer

A model that had written none of the code followed the README and the manual. It used Linux and Python 3.11, on a machine that other tests kept busy. Each check ran once, and none ran on the final commit.

| Check | Commit | Result |
|---|---|---|
| `make test` in a fresh clone, on two cores, without `CI` | 6f64ba6e | It exited 0: 4,807 passed, 1,828 were skipped, and 16 failed as expected. That took 27 minutes, after 2 for installing. |
| `make demo` in a fresh clone, on two cores | 6f64ba6e | It exited 0. Chromium showed seven patterns during the partition. All 12 craft counted 72,447 rows, and listed 7 of the 7 hidden patterns. |
| A wheel, built from the source archive | 6f64ba6e | It has every file of `src/` but the Cython sources. |
| `benchmarks/main_job.py` with New York's week, from that wheel without extras | 6f64ba6e | Every check held, and all 16 craft counted exactly 166,636 rows. |
| The same from a git URL, with `--seed 2` | b679a8cf | Every check held, with 165,996 rows. |
| The README's steps with an AIS file, from a git URL without extras | b679a8cf | All worked, up to the report. Pictures and NetCDF are refused with the name of their extra. |
| The same from the wheel, with all extras for users | 6f64ba6e | All worked, and so did those exports. |
| The map page and the report in Chromium, from both of those | As above | The page loaded 28 scripts and style sheets, with no script error. **Dates** and a place's chart worked. |
| `wakemap.Map`, from all three installs | As above | The manual's example printed what the manual says. Without the extra `plots`, `plot` names it. |
| The tests of earlier formats, with `CI=true` | 2a51430a | All passed. They open a fleet of each release from 0.1.0 to 0.8.0, and feeders' ledgers of 0.3.0 to 0.8.0. Earlier ledgers have the format of 0.3.0. |

No fleet of 0.9.0 was recorded in `tests/released/`. The fleet of 0.8.0 was recorded after that release, so the next change of format should begin with `record.py 0.9.0`.

The README's sample answer varies between runs. The East River's shares were 56% and 57% eastward, its speed was 13.1 and 13.6 kn, and that pattern's id differed.

## The manual

The commands of `places.md` and `history.md` ran on New York's week, and so did the `curl` example of `api.md` and the `cdo` line of `export.md`. The first example of `client.md` ran on a new fleet.
The steps that need systemd, a radio or a container were not run, and nor was the example with asyncio.

| Found | Now |
|---|---|
| `replication.md` said that craft of two releases never talk, which rolling upgrades contradict. | Mended. |
| `security.md` said that a member can change nothing in the roster but patterns' names. It can change the places too. | Mended. |
| The guide said that the map's hours are UTC's. They are those of the fleet's time zone. | Mended. |
| The example of `history.md` lacked an import, and `examples/hall.py` needs pandas, which no extra for users brings. | The pages have both. |
| One of 2,151 links was broken. | Mended. |
| The README sends a reader without a file to the guide's, which lies far from New York. `feed` refuses it, and names the centre that would fit. | Reported. |
| `scripts/fit_questions.py` and three files of `tests/readers/` read a folder `shared/` beside the clone. Without it, 97 tests of the readers are skipped. One other skipped test needs `WAKEMAP_STARVED`, and the rest are `long`. | Left. |

A search for repeated code in all that was added since 33d21218 found five pairs, each alike only in its shape.
