# A review of 0.3.0 by someone who wrote none of it

The change is `git diff 289ebe3`. Read whole: `sensors`, `client`, `admin`, `export`, most of `node` and `cli`, the
posterior's solvers, both checkers, and the diff of every test that 0.2.0 had. The rest of `model` and `replication` was
read only through its tests.

## Faults found

| Fault | How it showed | Cure |
|---|---|---|
| A second `feed` on a UDP port, even a dry run, took the first's unicast. A second on one group or receiver counted every row twice | `SO_REUSEADDR` is new, and the last socket to bind gets unicast. Two feeds with one name both hear `send` | A lock in the abstract socket namespace, which holds across accounts and ends with the process |
| A craft would not start with a `node --coastline` that 0.2.0 took | It had gained the checks for land, though it only draws that file | No check. The page says what is wrong with a file |
| A reply's steps could overlap its index, and spare bytes passed | Two cases had left `test_steps` | The Rice decoder says where it ended |
| Answers from coarse bodies had 1.19 times the error of exact cells | A dropped test, put back | Cells' weights lagged. The posterior now takes them from the pulses: 1.05 |
| One lost disk made a pattern of three vessels, and five made 66 vessels of 15 | Another dropped test | The learner no longer counts those in sight again |
| The check of the sums failed on a fleet's second run, by 2,560 of 8,870 seconds | The runs shared track ids, so craft rightly weighed first rows by the pause between them | Each run has its own ids |
| Three of 400 storms on radios made no progress in 30 s | Only CI's count of seeds reached them. After loss, the channel's share was still 0.29 after 20 s with none | A quiet channel now recovers its pace. A frame that comes over ten late is still read as many lost |
| `tests/released` hung once under parallel workers | By reading, not reproduced: two copies of one recorded fleet hold each other's addresses and keys | A network for each worker, and a file's tests stay on one |

Three of these were behind tests that had been dropped or loosened, so the diff of the tests was the best thing to read.

## Replaced tests

| Test | Verdict |
|---|---|
| The fleet-wide handshake budget; pulls on slow or lossy links; a reply carries steps; markup in an id; slopes against a batch regression; one vessel's spread against the dense fit; the Dirichlet process's odds | Had gone or narrowed. Back, with the old bounds |
| `own_host`; an old folder; private secrets; OpenAPI; whole-file against live tracks; reads of a tail; the intruder; both checkers | As strict, or stricter. The first now runs on real namespaces |
| A split field is mended, with a control, whatever the order of the links | Had gone: two of its three seeds no longer needed mending. Back, on seeds 1, 2 and 47. Of seeds 0 to 12, seed 11 is wrong with mending too |
| The map's partition test takes an age in minutes | The age is now that of the rows, which are older |
| A merged pattern keeps its colour | Given up: colour follows the id, so that two screens agree |
| A difference that is cut short is refused | Given up, as the codec implies trailing zeros. Links and disks have checksums |
| An answer is independent of the other points | To 1e-7, no longer to the bit |
| "Identical once quiet" within 5 s | Now 10 s, and only ever reported. It was 1 s and is about 7, since streams settle. The promise's 30 s is asserted as before |
| A first row's weight | The definition changed, in the model, the oracle and the docs alike. The oracle still tells a batch dropped or doubled |
| The storms' budget of bad disks | It refuses 35% of those drawn, against 23%, and grants as many: 545 against 504 in 90 seeds. Any two are still allowed. Three may not be, where a lost origin's voters are among them |
| A disk restored from during its roll call | Now excused as the one exception. 0.2.0 met that case, by starting the call again |
| A saved batch on one keeper, with its origin sunk | Once the others have resigned, it also waits for the other sunk keeper to be retired |

`test_present` holds the slowing, reversing and new lanes, the ferry and the wrong times to their targets. It shows less in two places:

- **Scattered positions leave a trace.** Two hours later, the water answered is 1.05, 1.00, 1.22, 1.04, 0.96 and 1.88
  times that of a clean run, for seeds 0 to 5. The test has seeds 0 and 2. A turned compass and knots for m/s leave 1.05 at most.
- The tide is one small world, against a central error that is written in the test.

## Programs written for 0.2.0

No command, option, route, status, reply field or documented metric is gone: the two command trees and OpenAPI documents
were compared by script. 0.2.0's own tests of the client, exports, API, tables, feed and administration were run on the new code, and 185 of 189 pass.
The four that fail send a `t` below 0, expect an old folder to be refused (two), or take `browser.pem` for a secret.

Each break in the changelog buys users something. The thinnest is `line_speeds_m_s` as text, which shapefiles need.

## What the code relies on

Held against what is known of each interface, and against the tests, with no standard's text at hand.

| | Checked | Found |
|---|---|---|
| TLS | The accepting callback still has OpenSSL check the peer's signature; the exporter's label; nonces; name constraints on both types of name | Nothing. A link that lost 32,768 datagrams in a row would stall, but an idle link is dropped after 600 s |
| Sockets | Packet info on both families, binding to a device, joining groups, shared ports | The shared port above. A group is joined only on its route's interface, which the docs now say |
| SQLite | Transactions without an isolation level, exclusive WAL, the backlog's key | Nothing |
| scipy | Band layouts of `cholesky_banded`, `dpbtrs`, `dtbtrs` and `dsbmv` | Nothing. The dense fit agrees on both paths |
| NMEA | Modes and references of `RMC`, `GNS`, `THS`, `OSD`, `TTM`; signs of deviation and variation; AIS's lengths and "not available" values | Nothing |

146 variants of four sample files gave no silent misread. Six are empty, and refused; 14 were changed on purpose, and skip the spoilt row or lose their tracks.

## Size

A search for repeated lines and unused names found little: three walks through GeoJSON, two limits on time, and a fallback for craft of 0.2.0.
`sensors` has 3,038 lines against 2,336, and the package outside `lab` 27,974 against 22,411, with the map's files.
Both targets are missed. What remains is behaviour that tests hold: radios, terms, TLS, the backlog and its verdicts.

Not mended: after an outage, a feed's backlog can be lost or doubled ([shared-ais.md](shared-ais.md)). A cure needs each claim's
start on the cards, which doubles their cost, and would still double the rows of a vessel that changed hands meanwhile.

## The time that CI takes

It took 11 minutes at 0.2.0, with fewer tests. Now each chaos scenario is a test that any worker takes, the storms run beside them at low
priority, lint runs beside the tests, and the install compiles on all cores. The package's bytecode is kept, so a craft does not compile it at each start.

With 12 workers on 32 cores, one run took 9 min 2 s, with a load of up to 145 from other work. `quarter-off` failed in it: saves took up to a
second, and its sensors were still draining 37 s into a pause whose limit is 30 s. All craft agreed 6.8 s after the last save. The test is
unchanged, and passes alone on two cores. There are now 8 workers on 32 cores, and that has not been timed.

In a fresh clone on two cores with no C++ compiler, `make demo` and a sample of `make test` pass, and so does the README's job from a wheel and from a git URL.
