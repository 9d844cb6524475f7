# Fewer lines around the core

**Problem.** The package had 31,571 lines outside `lab/`, and was to end under 29,000 without losing a behaviour, a message
or a reason, and without cramming. A search for dead code had found none. So 1,900 lines were sought by redesign, in the 13,000 of the
commands, the client, the fleet's folder, the exports, the sensors, the API and the map. They gave 869, of which 243 are our own code.

## What was done

| Change | Lines | How it was checked |
|---|---|---|
| The chart has its own style sheet, in place of Leaflet's | -626 | Screenshots with both: no pixel differs on a desktop, and 24 of 166,530 on a phone, at the zoom buttons |
| Counts, shares and durations are kinds of option; one rule shows defaults; the six commands that change a fleet share a module | -134 | Every parameter's name, type, range and default, before and after |
| One table of HTTP calls gives the routes and the OpenAPI document; summaries are the handlers' docstrings | -65 | The two documents differ only in wording |
| A target's subset, the folder's lock and the ledger's error are each said once | -27 | The tests |
| CSV and GeoJSON have no module for their one line | -17 | The tests |

The largest gain is the least: those were a library's rules for tiles, pop-ups and old browsers, which nobody here read. It has a price, too.
A Leaflet feature that the chart begins to use, or a new Leaflet, needs a look at `chart.css`.

## What was weighed, and not built

These figures are estimates from reading.

| Idea | Gain | Why not |
|---|---|---|
| Options from signatures, by Typer | About 50 | `bench` and `node` pass theirs on whole, and would have to name each again |
| One base class for the blocking and the asynchronous reads | 6 | A generic return type costs more to read than four forwarding methods |
| `asyncio.Runner` for the blocking client's thread | 8 | Closing it starts a thread, which Python refuses at exit |
| Libraries for retries, tables and unpacking | Under 15 each | Those are 6, 7 and 14 lines. The rest of the retries is the write protocol |
| `multiprocessing`'s fork server for the nursery | 50 | It keeps the first fleet's network and environment, and craft must outlive their launcher |
| SQLite for sorting a file | 30 | Every row would pass through Python twice more |
| `dateutil`'s fuzzy parsing for loggers' times | 25 | It guesses, and the reader must refuse what needs a guess |
| `light-dark()` for the two palettes | 20 | It needs a browser of 2024 |

The wrong guess was that hand-written plumbing was there to be found. Certificates, NMEA, CSV, dates, progress, PNG and NetCDF already go through
their libraries. What surrounds those calls is what the libraries get wrong about real input, or a message that names a cause. `duplicates` finds no six
identical lines in these packages.

## What the rest would cost

Only features are left to remove.

| Feature | Lines, at least |
|---|---|
| Counting shared AIS once | 338 |
| Radar targets | 241 |
| Judging several clocks in a log | 226 |
| NetCDF and PNG | 187 |
| `/openapi.json` | 148 |

None is worth less than its lines. Another 931 lines of `cli/` serve only the lab. They could move there, which would change the count and nothing else.
