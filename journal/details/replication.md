# Replication, rule by rule

[The manual](../../docs/replication.md) has the rules of saving. This page has the code's own words, and the rules, constants and limits that the manual leaves out.

## Terms

| Word | Meaning |
|---|---|
| Call | A feed and a number. It names one batch |
| Stream | The batches that one boot of a craft folds |
| Guest | A call on a feed that another boot opened |
| Head | A craft's summary: the running sum of its batches, through all its boots |
| Link | What a head knows of one boot: its name, how far each of its feeds got, and its guests |
| Piece | The sum of one boot's own feeds, or of one guest, or a boot's last head. It stays with the origin and its keepers |
| Fine, coarse | A head's fine body has every batch, and stays with the origin and its keepers. Gossip carries a coarse one until the head [settles](../../docs/replication.md#settling) |
| Keepers | The craft to which a save is sent: three in reach, on other machines where possible |
| Tail | A head that is on a disk, and not known to be published |
| Card | A craft's address and heartbeat. It also carries questions and answers for craft that are off or out of reach |
| Roster | The craft, the retired ones and the API keys' hashes, signed by the authority. Of two that copies of its folder signed apart, craft follow the join |

## Saves

Only a bad disk or a second copy gives a craft two heads. A reboot or a partition never does.
An added craft becomes a keeper once three craft that may keep have its roster on disk, so that no roll call can miss it. For craft that were added after it, it is one at once.
A neighbour whose disk fails still relays a save. Where the fleet has several machines, a keeper on the origin's machine is asked after one elsewhere.

One save covers all the batches that wait. A try that fails is repeated later, never sooner. A call is answered within 2 s on
direct links, and within twelve beats on radios, if only by `pending` or `refused`.

### Finished streams

A stream's round is above all that its writer knows of. With its first batch, a boot *finishes* all earlier rounds, and their streams leave
`version`. A boot whose disk is in doubt finishes none. Nor does one that knows of a second head, until `version` has over 500 of its streams. It then names that head,
and a craft answers no read with only one of the two, unless the other is lost. So `version` has one stream for each craft, as a rule,
whoever is off.

### Old links

A head carries the links of its last 17 to 48 boots. Earlier ones are sealed into *pages* of 32, at about 22 bytes a boot. They are needed
only to compare a head that is older than that, as when a craft returns after days. But no craft can know which disk will need them, so [a head is taken only with all its pages](../no-head-without-its-pages.md).
Until then it is *early*: it is not shown, stored, acknowledged or passed on, and gossip brings no more under its key. The craft asks whoever sent it, and then any neighbour.
It forgets its early heads once no page has come for twice its patience, which is 4 to 20 s. Its first answer awaits them, but its saves do not.

| What | Who keeps it | At 18 boots a day |
|---|---|---|
| Every page of a head | Every disk that has the head | For good |
| Every piece of a craft that has two heads, calls the roll, or is retired and not accounted for | The disks that were given it | Until a minute after that has ended |
| Every piece since all craft were last heard for 30 s, and no hand-over was open | The same | Without a limit of time. At 36,864 pieces, after three years, that craft's batches are refused |
| The last 1,024 other pieces, and 1,024 of the first guests of old feeds | The same | About a week |

Pages and pieces go into the ledger with their head, and move to the *shelf*, `DATA/shelf.db`, 256 kB at a time. Memory has only the pieces' names.

A stored head lacks a page only after a damaged disk or an upgrade. It stays and is counted, but the craft builds no save or mend on it until the page has come, or every craft has said that it lacks it.
A second head that only a lost page could explain is *left out* of reads, and `status` says so. A mend adds those of its calls that the page cannot list, as guests of a new link.
A craft refuses reads if it may have shown that head, or has called one of its other calls saved. Without its pieces, a second head that can be compared is counted but cannot be mended.
A head that has taken a coarse body names the head whose fine one was lost. Its craft keeps asking for that, and [mends again](../mending-what-is-sure.md) if it comes.
An old token is looked up in the pages. [Every cap](../caps.md) is listed with what reaches it.

## Spreading

If two-way links join a craft that has a summary, card or roster to one that lacks it, it crosses in
bounded time, also while batches flow. A shortcut may delay that, and never prevents it.

A craft holds the last 64 steps of each stream. Beyond that, or where it is smaller, the whole summary
goes, on direct links with its last few steps. `status` calls a craft unreachable after 8 s without news of it, direct or relayed.

**On direct links** (`spread/pull.py`), a craft sends the change of its version vector to one of five
neighbours in turn, about nine times a second, and gets back exactly what it lacks. Neighbours are the
next craft that answer in five pseudo-random rings. A keeper is down after seven unanswered pings and 0.7 s.

| Matter | How |
|---|---|
| Links that the rings miss | A craft also pulls from any that pulls from it and has had news for 2 s, and from any that answers yet stays silent. Silent craft are sought in turn, so a lone bridge is found in 10 s, among 300 craft in 14, and among 600 or more in 20 |
| Busy bridges, gateways | Every 3 s it pulls from each craft that it keeps for, and from each that it hears by radio and also reaches directly |
| Turns | The link that has waited longest goes next. Links with round trips of over 0.25 s may all cross one thin line, so only one of them at a time may bring the same whole summaries |
| Long replies | A link carries a window of its measured rate times 1.5 round trips, up to 38 kB. Its transfers share that window: one reply at a time, and one long message of a stream for a keeper. In a backlog, wholes go before the last 32 batches' steps |
| Narrow radios | Below 250 kbit/s, while a quarter of that is in use, links are sought and checked a quarter as often, and a keeper is down after 2.8 s or more. Such a craft takes on 1.6 s of wholes at a time, and sends no pull while three long replies fill its radio ([why](../bridges-and-thin-lines.md#open-full-links)) |
| Slow links | Each has its own timeout, and holds up no fast one. Round trips of 2 s, jitter of 0.5 s and 128 kbit/s are tested. |
| Bridges | A link is a bridge if no other has the same news, or if most craft are out of reach. It is pulled out of turn, every 0.45 to 2 s, with up to four pulls awaited, and with a window that fills at least 128 kbit/s, unless it has shown itself slower than 64. If it is long, about a third more spare fragments follow a long reply, so that a loss costs no round trip ([why](../spare-fragments.md)) |

**On radios** (`spread/broadcast.py`), a craft broadcasts one frame on each *beat*, one hop far. Any frame can be read without those before it.
The beat follows `--radio-kbit` and the number of craft: it is 0.7 s for 300 craft on 300 kbit/s, and lies between 0.25 and 3 s.
In a fleet of over 150, a craft among fewer than twelve senders sends sooner, down to 0.6 of a beat.
Under `--duty` it is also so long that empty frames take at most half of that. Where it is over 0.35 s,
the 8 s above stretch with it. [The journal](../frames-that-stand-alone.md) has the reasons and the figures.

| Matter | How | File |
|---|---|---|
| The air | All craft on a channel share 30% of its time equally, for frames of every kind. For a backlog, one may take up to 55% while each channel that it loads is under 80% full, or 60% where others send backlogs too. Once nobody near is saving, only its own channel counts, and it sends its frames in *trains* of nearly half a beat. `--duty` is never exceeded | `airtime` |
| Duty cycle | A craft earns eight tenths of its share while it runs, and may save up a tenth of an hour's share, which is 10 s at 2.8%, for neighbours that catch up. The last tenth covers savings that an image brings back unnoticed. The account is on its disk. A new craft starts with it full, and one with a lost or copied disk with nothing. Time off earns nothing, and a boot forfeits about half a second. A disk that proves old only later, as an image does, pays back all that it showed | `duty` |
| Bursts | Most radios spread a duty evenly, by holding packets back. So a craft runs only about 3 kB ahead of the even pace, and further only as neighbours echo its frames promptly. Once one radio has let a long burst through, all craft that have seen no queue use theirs so. One that is held back says so, and its pupils turn to others ([why](../a-duty-spent-evenly.md)) | `bursts` |
| A tight duty | Below 2.8%, detail, repeats and the timers of keys and hand-overs slow in proportion | `duty` |
| Other packets | Keys, rosters and hand-overs await their turn, with one place for each addressee, and alternate with frames. Under `--duty`, the direct link sends nothing whose route is the radio, API callers behind it get its savings, or else a quarter of the duty, and whatever else the interface has sent is charged to the account | `node/links/` |
| Names | A step is named by its craft and five or six bits of its version. Up to 64 such names share a checksum of their full names, and count only if it fits. A reader for whom it does not asks their sender | `records` |
| Relaying | A craft passes a step on while enough neighbours may still lack it. A neighbour counts for more if it hears few craft, so a step crosses a lone bridge up to three times. A craft whose next step of a stream is overdue says so, unless others who did have reached its neighbours, and is answered | `relay` |
| Listing | Each craft lists its versions in turn, 64 craft at a time, which shows whatever has been missed. That goes seven times as fast once batches have stopped. A craft that boots or meets strangers has one neighbour list all at once. After a boot it answers reads once it holds all that was listed in reply to its own nonce | `listings`, `versions` |
| Answers | From six beats after it hears a roll call, a craft asks a neighbour on each beat for up to eight cards of running craft that do not show their answer yet | `answers` |
| Repair | A craft that is behind asks on every beat, and for all that is long it asks one neighbour, its *tutor*. Past 64 batches it gets a *leap*: the difference from a version that both hold, up to 3,000 batches back. Where neither works, it gets the whole. Lost pieces are asked for by number | `wants`, `backlog`, `pieces` |
| Passing leaps on | A craft that has just leapt on more than eight streams names them, and its tutor, in every frame. The tutor sends it all its own other leaps unasked, from the versions that it held itself. An ask that comes within 0.4 beats of its answer is taken to have crossed it ([why](../passing-leaps-on.md)) | `passing` |
| A faster radio | A tutor times the echo of a long frame. If that proves the radio faster than `--radio-kbit`, the backlog uses up to 900 kbit/s as its rate | `probing` |
| Pauses | A fleet of over 150 waits five beats between saves, at most 3.5 s, and then for the next batch. So 300 craft on 300 kbit/s save four batches at a time, and one step carries them all. A full channel, or a fleet of over 500, stretches that to at most 7 s. A small fleet with a beat under 0.45 s makes no pause | `pauses` |
| Saves | One frame carries a save to its keepers, which are the nearest craft. It names its version by seven bits and a checksum. Their replies, and any repeat, wait for a frame that goes anyway. Where there is no pause, a sensor with a backlog is answered at once | `letters`, `appends`, `usual_saves` |

## Formats

Each carries a version. A craft migrates an older ledger when it opens it, and refuses a newer ledger or
bundle, and a peer of release 0.8.0 or earlier. Later releases [work together](../rolling-upgrades.md), in the format that the roster names.

| Where | What |
|---|---|
| `DATA/ledger.db` | SQLite with full sync: the craft's own head, its learner's checkpoint with at most 512 batches since, the heads that it keeps for others, the newest pieces and pages, and the roster. `ledger.parity` and the journals' twins [mend small damage](../mending-a-ledger.md). Damaged files are moved to `ledger.damaged*`. A running craft then writes its ledger anew from memory, as it does if the files are removed. At a boot, a damaged journal counts as an old copy, and a damaged database as a lost disk |
| `DATA/ledger.recent*` | Four files of up to 16 MiB: short-lived records, and commits that the database lacks |
| `DATA/ledger.canary-*`, `ledger.placed` | Empty files, by which a craft tells its folder from a copy |
| `DATA/checkpoint` | The whole replica, rewritten at 2 kB/s, or 10 on radios, where the ledger has the steps since. It has what the craft has answered: without it, the craft catches up as after a lost disk |
| Datagrams | At most 1,280 bytes with their IP headers: `replication/wire.py`, and `spread/frames.py` for radios |
| Tokens, feed ids | URL-safe base64 with a checksum keyed to the fleet. A token takes 7 to 12 characters a stream, so about 700 fit an 8 KB header; headers of up to 2 MiB are accepted |

## Limits

| What | Limit | Beyond it |
|---|---|---|
| Craft in a fleet | 3 to 10,000 | `init` refuses |
| Heads and cards in a fleet | 131,071 | Further ones are dropped |
| Boots of one craft that save | Over a million | It must be replaced |
| Calls on old feeds, while some craft is away | About 3,600; about 28,000 with `skip` | 429 `refused`. [Every cap of saving](../caps.md) is listed with what reaches it |
| Batches waiting for a save | 64, for as long as a call may wait | 429 `refused` |
| Lateness of the event loop | 0.03 s | All timeouts and periods stretch with it, up to twentyfold. From 0.15 s, batches get 429 `refused`, but one is let in every 10 s |
| Waiting for a processor | 15% of the time, and twelve times as long as it runs, with twelve or more craft to a core | While sensors offer batches, periods stretch in the same way, and saves are spaced by up to 10 s |
| Feeds remembered | All whose links the craft has. A boot takes a new name after a thousand guests, or 280 feeds. Consecutive feeds with equally many batches count as one | 410 `unknown` |
| Wait for the disk | 1 s, and three times its usual | New batches are refused, and the craft stops acting as a keeper |
| Reads waiting for the event loop or a fuse, or being sent | 64 of each call. One goes on in each turn of the loop | 429, before the body is decoded |
| Costly reads at once | One gate or zone, hour's flows, CSV grid's layout or large answer; two densities; three each of an hour's patterns, 21 to 500 points, and up to ten vessels. Eight of each line await the fuse | 429 after 2 s at either step, or at once if the last turn's length foretells a longer wait |
| Time that a map is kept unread | 20 s | Its memory is freed, and the next read fuses from nothing |
| Watchers, and reads waiting for a token | 512 | 429 |
| Request body, once decompressed | 1 MiB | 413 |
| HTTP connections | 2,000, or half the hard limit on open files | The oldest is broken, of the kind of key that holds the most |
| Bytes of requests not yet answered | 32 MiB in all | The largest is broken, of the kind of key that has the most |
| Unsent answers for over 500 points | 48 MiB in all | One too slow to end in 600 s is cut off; if none is, 429 |
| Unsent lists, lines, densities or coastlines of over 64 KiB | 24 MiB for each call | The same |
| Pieces of patterns in the fleet | About 5,000, as in 300 sectors | Craft that all roam the whole area make 60 to 160 each. With 19,000 a fuse takes 3 s and 140 MB; with 48,000, 13 s and 360 MB |
| A caller that is gone or has stopped reading | 60 s | Its connection is broken |
| Handshakes with craft | 200 a second | They are retried |
