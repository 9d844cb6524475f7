# The promises: reasons, and how they are checked

[The manual](../../docs/promises.md) states the promises. This page says why their exception and their waits cannot be avoided, and what checks them.
[A storm is a plan of faults](../plans-of-faults.md), which can be stored and shrunk.

## The one exception

No protocol can tell, if both sides of a partition are to work. Let a craft boot from an image, cut off from some others. Either it
was off since the image was made, and must answer; or it ran, and saved a batch with those others. Its disk and all that it hears are
the same in both cases, bit for bit. The same holds for a second running copy that it has not heard of.

A craft stops taking itself to have been off at the first sign: a newer card or head of its own, a token, or a feed of a boot that it does not know.
`finished` can also be early for a retired craft that runs on unaware while another decides its calls.

A craft awaits only those on the newest roster that it hears of, and a retired one only until it has handed over or is shut out. After a lost disk, install a current bundle: with an old one, beside craft that were
retired without knowing it, it cannot tell that others have replaced them. Storm 447 once showed the like after 29 bad disks, in which all in reach had forgotten an added keeper.
Calling the roll again for each longer roster would only shorten that, and would stop reads whenever a craft is added after a restore. The storms fail there with `ShortRoll`.
A keeper's second copy can likewise answer in its place. The caller hears the same as if that keeper had been restored, and must then answer. Both take three bad disks.

## The waits

These waits are longer than a user may expect, because a shorter one could give a wrong answer.

- **After a lost or copied disk, reads await the last craft.** Any two craft may have saved with this one on an island.
  `wakemap status` names the craft that are awaited and silent, and `wakemap retire --stolen` ends the wait for one that is gone for good.
- **After a power cut of its whole neighbourhood, a craft's reads await two of its last keepers** for up to 8 s, in case its disk is an image. They also
  do for as long as a sensor's calls lie beyond a number that the disk lacks, and do not skip it.
- **An added craft keeps no batch of an older one until three established craft know of it.** Of A, B and C, let C be off while D is added, and let A save with B and D.
  A and B then lose their disks, and meet C with their first bundles while D is away. Nothing there differs from a fleet of three that has lost two disks,
  in which A must answer reads. Those would lack A's own batch.
- **A call on an old feed stays `pending` while no craft in reach has the list of its boot,** which takes a lost shelf. Batches on a new feed are saved meanwhile.
  A sum of bounded size cannot name all its calls, so the craft in reach hold the same whether the call is in the sum or not. To say `saved`, they
  would have to count it exactly once even if the list never returns. Adding it doubles it in the first case, and leaving it out loses it in the second.
- **Two running copies of one craft refuse reads,** and say so, until one is stopped. Both go on saving, since neither can tell a copy that is stopped from one
  that is cut off. So the other may have saved a batch a moment ago, of which no news can have come, and this copy holds the same whether it has or not.
  No answer from a craft's own replica is then sure to include its craft's batches. Only a roll call for each single read would be.

A fork stays unmended, and a stream unsettled, while all that hold their sums are off: gossip has carried only the coarse whole, and mending from that would lose the detail for good.

After a fleet-wide power cut, a craft whose last batches are only on disks that stay off may be behind at craft that nobody was reading.
A token from before the cut then gets a 503 there, which names the craft.

## Where radios miss 30 seconds

Catching up is bound by the channel. These figures are from [a model with collisions](../catching-up-by-radio.md), `benchmarks/air_model.py --loss 0.1`,
with 300 craft a day old unless said. A range covers several runs, and a single figure is one run. Misses are bold.

| Event | Radio, kbit/s | Seconds |
|---|---|---|
| A ten-minute partition heals, among craft that stand | 300 | 24 to 29 |
| The same, among patrols in the world `mixed` | 300 | 26 to 27 |
| The same, among patrols in `fields12` ([why](../passing-leaps-on.md)) | 300 | 29 to **31** |
| The same, among new patrols in `mixed`; in `fields12` | 300 | **47**; **about 60** |
| The same, in a fleet that is minutes old | 1,000; 2,000 | **33**; 20 to 23 |
| The same, among 1,000 along 200 km | 1,000 | **42** |
| All boot after a power cut | 300 | 23 to 26 |
| A patrol answers after 25 minutes off | 300 | 10 to 17 |
| A third of the patrols return at once, in `mixed`; in `fields12` | 300 | 20 to 22; 26 to **33** |
| A quarter of the fleet returns at once | 300 | **38**, though all answer by 30 |
| An empty disk fills, among 100 craft | 500 | 15 to 25 |

While batches flow, a patrol that returns takes about two more minutes to fetch the fine statistics of the craft that have landed. Its counts are exact meanwhile.

With `--duty 2.8`, a craft sends a backlog from the air time that it has saved up, if its radio lets it. Radios that spread the duty evenly carry under 1 kB/s each on 300 kbit/s,
so there a backlog of 120 kB takes [**60 to 100 s**](../a-duty-spent-evenly.md).

[300 real craft](../three-hundred-real-craft.md) on 300 kbit/s agreed 29 s after a partition, but **42 to 50 s** after a power cut.
On 64 kbit/s, when 36 new boats that had been out of touch were brought together, they agreed after **38 to 62 s**.
A retirement changes the fleet's key hop by hop, which takes 17 s as a rule along a modelled line of eight such radios.

## The simulation

The simulation runs the replication core on a fake clock, disk and network. Its checker knows nothing of the protocol: it sees the
calls and their replies, what each craft would answer after each of its steps, and which batches have reached which disk.

```sh
python -m wakemap.lab.dst --seed 0-1999         # storms of random faults; one seed prints its trace
python -m wakemap.lab.dst.tangles 0 199         # agreement on uneven and sparse links
python benchmarks/years.py boots --days 365     # 18 boots a day, with a third off and one craft gone
```

A storm has 3 to 12 craft, on direct links or radios. It draws from crashes, pauses, slow and full disks, partitions, lost messages,
retirements that go unheard, lost disks, images, second copies, and restores of every craft from copies of mixed ages. Half of the
storms have no limit on bad disks. Two thirds of them shrink the caps of saving (`lab/dst/caps.py`), and in every seventh a craft loses its disk after a long life.
Sensors keep up to 32 calls in flight, stay on old feeds, and replay old calls.
`tests/replication` has written scenarios besides, and must fail when any one rule is removed.

## Running the faults

```sh
wakemap chaos                          # every scenario, on 30 craft each; --help lists them
wakemap chaos mix --seed 7 --seconds 300
wakemap chaos --check OUT/mix/record.jsonl.gz      # judge a record again
```

It exits with 1 if a promise is broken, or a recovery takes over 60 s. It prints other timings.
With `CI=true`, `tests/chaos` runs every scenario; otherwise one. A seed fixes the traffic and the
faults, but not the scheduling.

| Faults | Need, or are reported as `NOT RUN` |
|---|---|
| Partitions, loss, full-disk | nftables and iproute2; root or user namespaces |
| slow-disk | strace |
| clock-steps | libfaketime |

Above 50 craft, `--range-km` needs you to raise `net.ipv4.neigh.default.gc_thresh3` to 20 a craft.
The machine's firewall, mounts and clock are never touched. A power cut here kills processes, so
unsynced writes survive it: only the simulation and real machines drop those.

### On other machines

`wakemap chaos --fleet DIR --seconds 120` loads a running fleet while you make the faults. Begin when it
prints `Under load`, and undo them in time; `SIGUSR1` ends the load early. Retired craft are excused, and
up to `--lost N` others. Nothing else may write to the fleet, and the batches stay in it for good.
[Such runs](../separate-machines.md), and [an independent check](../independent-check.md) in `tests/independent`, are in the journal.

## How the record is checked

Every craft gets 180 to 200 rows a second. Three also get repeated and invalid calls. Twenty operators
roam with tokens, and visitors read without. The record has every attempt with its reply, and the checker
reads only that.

Each `saved` reply names a place, `(stream, n)`. The count in every read must equal the rows at the places in
its version vector; a place that no reply named may hold only a batch still in doubt.
`tests/lab/test_chaos_checker.py` doctors honest records, and requires the right rule to catch each.

## Before changing

| If you change | Run |
|---|---|
| `replication` | `python -m wakemap.lab.dst --seed 0-999`, then `wakemap chaos --out DIR` |
| `replication/spread/`, `members/` | `python -m wakemap.lab.dst.tangles 0 199`; and, as its fleets are small, `python benchmarks/radio_model.py --craft 120 --kbit 60 --fault split` |
| `replication/spread/` for radios | Each scenario of `python benchmarks/air_model.py`; `steady` also with `--loss 0.15`, `--motion patrol` and `--kbit 300` |
| The same for direct links | `python benchmarks/radio_model.py` with `--rtt 0.006`, `--kbit 100`, `--loss 0.02` and `0.15`, and `--fault split` |
| `model` | `wakemap score`, on seeds that you did not tune on. For the learner, also with `--restart 90`, and `python benchmarks/fold_cost.py fields12` |
| `docs/deployment.md`, `deploy/` or the dependencies | As root, `python benchmarks/deployed/week.py new_york_2020-12-01_to_07.csv.gz`. It runs the guide's own commands, and feeds that fleet through kills and a restore |
| A stored or sent format | Raise its version. Data stored by a release must open in every later one: `tests/released` holds a fleet of each, made by its `record.py` |
