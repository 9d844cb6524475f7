# Shore stations

## The problem

Twenty operators had to ask a drone's computer. A craft ashore was no remedy. It was chosen as a keeper, every roll call awaited it, and with an empty disk it refused all reads until a paused drone returned, though it had never saved a batch.

## The rule

A craft waits after a lost disk because any two others may hold batches that it has called saved. Others wait for it because it may have been their keeper. A member that makes no batch and keeps none is free of both.

So the signed roster lists some ids as stations, for good. `Members.others`, on which every rule of saving relies, leaves them out. Only spreading and the status use `Members.everyone`.

| Option | Verdict |
|---|---|
| An option of `wakemap node` | Not built. A member that was started once without it may have kept a save, and no roll call could know |
| A note on the station's card | Not built. A craft with an empty disk has no card of a station that is off, and would await it |
| A client that mirrors a craft over HTTP | Not built. It would depend on that craft's route and computer, and could not use a radio |
| Keep `others`, and subtract the stations in each rule of saving | Not built. A later rule that forgot them would await a station, or count it as a disk |
| **The roster says it, and `others` leaves them out** | Chosen |

Three details were not obvious.

- **A craft may meet a station before the roster that lists it.** So the station itself says that it cannot keep, as a craft with a full disk does. And a member counts as the sponsor of an added craft only if this craft's own roster lists it as a craft.
- **Two empty stations would catch up with each other,** and answer an empty map. A station's pull therefore counts only once it has the card of some craft that is not calling the roll. Such a card comes only from a member that has the fleet's data.
- **A station is no seed.** Seeds are a few craft that tie all together, and a station that was off would have cut that net.

"Every craft has said that it lacks it" leaves stations out too. A station that is off then stands as a backup does: after three bad disks a token may get 410 for a batch that the station later brings back.

## What the storms found

`python -m wakemap.lab.dst --stations N` adds stations to a seed's fleet, and draws faults for them too. Plans without it are unchanged. The checker counts no station's disk as a copy or as a bad disk, and fails if one stores a batch that three craft do not have. In a lull it demands that a station answers wherever a craft does.

One of the first 260 storms failed (223256, with one station). The links were a chain: a keeper, the origin, the station, and a second keeper. All three disks had the save. But the origin knew only of the first keeper, and the station only of the second, so it stayed `pending` for good.
A relay that keeps is itself the third disk, so this had never shown. A relay with a full disk had the same gap. A sender now tells such a relay of all holders, and the relay adds up what its two sides say.

Our first guess was that the station refused the pages that go ahead of a long mend. Taking them changed nothing, so it still refuses them: a long mend needs a path of craft.

## On a radio

```sh
python benchmarks/air_model.py shore --loss 0.1 --kbit 300 --seconds 30 --warm-up 30 --off-s 0 --tape-s 500 --seed 184001 --cache tapes
```

The station stands where the channel is busiest, among craft that stand still and are a day old. Each figure is of 30 s in one simulated run. Patrols were not run.

| Members | Busiest channel before; with it; after, kbit/s | The station sends | Delay, p99: before; with it; after | An empty disk answers after |
|---|---|---|---|---|
| 300 | 52; 53; 51 | 1.7 kbit/s | 9.0; 8.5; 8.7 s | 109 s |
| 40 | 45; 44; 41 | 1.4 kbit/s | 3.7; 3.8; 3.5 s | 10 s |

So it sends 3% of the busiest channel, and the channel's change is no larger than that between two spans without it. What it sends is its frames' headers, and its share of relaying.
A station that only listened would save that. It was not built: a neighbour repairs a lost frame only for a member that it hears.

Filling an empty disk is not free. Among 300 it took 109 s, in which that channel reached 243 kbit/s, as it does for a craft. Give a new station a direct link, or start it from a backup.

## On real craft

On direct links, with three of six craft killed, a station with an empty disk answers within the 30 s of `tests/admin/test_stations.py`, with exact counts and for every earlier token. With eight of 16 killed, it took 1.8, 2.2 and 1.9 s from the start of its process.
With the relay mended, the storm that had failed passes, and so do 80 fresh ones with two stations.
