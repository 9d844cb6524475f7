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

