# Rare cases of the API and of running a fleet

The manual has the usual cases, for [the API](../../docs/api.md) and for [administrators](../../docs/operations.md).

## Calls and reads

A call in doubt always ends as `saved` and counts once, even if its craft has rebooted or lost its disk. The first new call on a feed from an
earlier boot gets `pending`, so that the sensor opens a new one. Repeating a saved call answers `saved` again; its `n` may be null after a reboot. A call is judged before its body, so one
that is counted is never `invalid`. Another craft repeats what it is sure of, and otherwise says
`pending` and names the feed's craft. Once that craft is retired, any other takes its calls: 32 new numbers of a feed, and any that has `?skip=true`.

A row outside that water is counted in `other`. Time that one source states twice counts once, so
the batches of one large scan repeat its watch. A sensor that thins its reports may add the column
`seconds`, the vessel time that each row stands for.

A batch without `watch` is taken to come from a sensor that stands still, and its `saved` reply has
`"watch": "assumed"`. The reply's `ignored` names any columns that were not used. An overloaded
craft, or another craft, answers a repeat without reading it, and so makes neither remark.

An answer from the map may trail the craft by some seconds, but never its own batches or an earlier read,
also across a restart: an answer goes out only once the craft's disk has all that it shows. A token also covers `discard`.
A bare CSV or GeoJSON file has the header `Wakemap-Digest`, and `Wakemap-Token` if the call had one, even an empty one.

Each server-sent event is `data: {"version": {...}}`: first the whole vector, then the entries that
advanced, of `finished` too. `?stream=A,B` limits it. Every later read at that craft reflects the event. So while a craft's map is being read,
another craft's step that changes the map is told once the next map is ready, or after 10 s. A comment comes
every 10 s of silence. It ends when its key is revoked, or the craft stops answering reads.

A call is a feed and a number. Rows that are sent again under another call are another batch, and count again. That holds through an upgrade:
a feed that an earlier release ended by a reboot stays ended, but one that was open when its craft stopped takes any repeat. Nothing on disk
tells a call in doubt there from one whose rows were told to move to a new feed, so never repeat the latter.

## The map page

Lines refresh every 3 to 15 s, from at most 10,000 samples, and can cut a bend. A notice says when they cannot be read.

A click, or Enter for the centre, asks the model, and says when that place was last watched. Margins are 95%, here and in
`wakemap velocity`: *one vessel* from `cov`, *the average* from `mean_cov`. Speed's is 1.96 standard
deviations along the course. The course's is the angle that 1.96 deviations across it make with the
speed. If one vessel's exceeds 60°, or the average's speed margin exceeds the speed, the course is
unknown.

A sector is the box around all of a craft's measurements. Its age is the serving craft's clock minus
the newest one's time, so a replayed file is as old as its rows. A craft that moves has no sector drawn, since the
age of the water says what it has left.

## A fleet

Names are looked up every 2 to 20 s. A craft restarts itself when
its own name moves. On any link, one that reaches fewer than two others says why in
its log and its 503 replies.

A craft keeps sums and no rows, so a discard takes all that the craft has measured until it hears of it. The command therefore
tells each craft at its own API, before the folder records the change. If a craft does not answer, nothing changes: wait for it, give
its own `--api`, or retire it. If the command is cut short, some craft are discarded and the others untouched. Run it again, since `keys` does not finish it.

A discard's generation is the Unix second of its command, or one above the fleet's greatest if that is more. Rosters join by the maximum. A row is learned if its batch
[states that generation](../a-row-states-its-generation.md), or if it is younger than this boot's knowledge of the discard. A batch that states a later one teaches it to the craft.
Only for a batch that states none, and a discard that the boot found as it started or caught up, do the craft's and the sensor's clocks date a backlog. It is [refused unless they agree](../a-doubtful-discard-is-refused.md).
A craft with a bad disk, on a machine that has not run it, takes no batch until two other craft or a command have reminded it of the fleet's discards.
A retired craft's calls stay off the map until its summary, the call's feed or the batch shows that it had heard.

Back up `harbour/` once: without `fleet.json` the fleet runs, but can never change. A restored copy
catches up at its next command, from any craft in reach, and finds the newer API keys. Only repeat any
`move`. It adds no craft until it has heard of over half the fleet, since two craft could get one identity. If two copies
are used at once, both their changes hold, but for patterns' names. Should both give one id to a craft, one of those craft stops and
says why, and so does its folder. What it saved stays counted; add it again from the other folder.
