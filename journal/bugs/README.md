# Bugs, by component

Each note says who found one bug, how it showed, its cause, its fix and its test. A note describes its own time, and [the known issues](../../docs/known-issues.md) say which bugs are open today.
A bug that crosses components stands where most of its tests are, or else under its subject.

## Feeding files and live sources

- [A backlog was judged by the discards of whichever craft took it](a-backlog-was-judged-by-another-craft.md)
- [Damage in a backlog's log loses all that was heard later](a-damaged-log-loses-its-tail.md)
- [A lane reads a quarter low while its owner goes deaf to it](a-deaf-owners-time-counts-twice.md)
- [A fault of the feeder's own disk doubled rows, or stopped every later feeder](a-feeders-bad-disk.md)
- [A live source drops rows beyond a million, and exits 0](a-full-backlog-drops-rows.md)
- [A file's lane read a third too high where two craft's sectors met along it](a-lane-that-sectors-cut-lengthwise.md)
- [A feeder that was paused or cut off sends a file that another has fed meanwhile](a-paused-feeder-ignores-its-lost-turn.md)
- [A feeder that was stopped in its first second lost a pipe's rows (partly open)](a-pipes-first-second.md)
- [A pipe's road was chosen before its dates were known](a-pipes-road-was-chosen-blind.md)
- [A radar's second fleet gets no targets until both feeds have met their fleets](a-radars-second-fleet.md)
- [A restart of the feeder cut one line of a named pipe](a-restart-cuts-a-pipes-line.md)
- [A restart forgot which reports were repeats](a-restart-forgot-the-repeats.md)
- [A restarted `tail` counted its rows twice](a-restarted-tail-counted-twice.md)
- [A backlog that is put back from a copy counts again](a-restored-backlog-counts-again.md)
- [A log with one short sortie passed for a standing sensor's](a-short-sortie.md)
- [A slow pipe counts again each time that it is fed](a-slow-pipe-counts-twice.md)
- [An owner's watch from before a power cut vouches for later reports](a-stale-watch-vouches.md)
- [A feeder took a turn that no craft had given, and lost one beside a hung craft](a-turn-that-no-craft-gave.md)
- [Two AIS files that are fed again after a discard give half their vessels](again-averages-a-ledgers-files.md)
- [A file that was interrupted gives wrong vessels](an-interrupted-file-misstates.md)
- [A backlog never went out with another `--api`](backlog-orphaned-by-other-api.md)
- [A backlog never went out with the source spelled otherwise](changed-source-orphans-backlog.md)
- [A restart hid that a file was fed](craft-restart-hides-file-marks.md)
- [A dead receiver showed as "Live"](dead-receiver-shows-live.md)
- [`feed` did not wait at its start](feed-does-not-wait-at-start.md)
- [A feed deleted every row once its fleet was restored](feed-drops-all-after-restore.md)
- [A feed read nothing while it moved an old backlog](feed-is-deaf-while-it-migrates.md)
- [Ferries that left together made the quiet time before an outage](ferries-end-an-outage.md)
- [A file never ended once a craft was retired](file-never-ends-after-retire.md)
- [A ledger relied on watches that the fleet no longer had](files-after-a-discard-or-a-restore.md)
- [After its craft restarted, the only feed showed twice the vessels](fresh-reports-overtake-backlog.md)
- [A log that gained a better clock counted twice](grown-log-changes-clock-doubles.md)
- [A log with a drifting logger counted twice](grown-log-counts-twice.md)
- [A grown log with a late row counted twice](grown-log-with-late-row-doubles.md)
- [An interrupted file counted twice from another account](interrupted-file-doubles-via-other-craft.md)
- [A killed `--again` counted rows a third time](killed-again-counts-thrice.md)
- [A large file took 16 MB more than a small one](large-file-takes-more-memory.md)
- [A live feeder gave rows to the wrong fleet, or stopped recording](live-feeds-and-the-wrong-fleet.md)
- [Live rows stayed addressed to a retired craft](live-rows-bound-to-retired-craft.md)
- [A log without line ends lost its growth, and a cut radar log counted twice](logs-that-grow-or-roll.md)
- [A log with 2,000 versions could be fed no more](long-lived-log-blocks-feed.md)
- [A lost disk forgot the files that were fed](lost-disk-forgets-fed-files.md)
- [AIS was not saved after a lost disk](lost-disk-stops-ais-feed.md)
- [Files counted twice from an upgraded, a copied or another ledger](names-that-prove-nothing.md)
- [Batches sent newest first multiplied the vessels](newest-first-doubles.md)
- [An old ledger's radar log counted twice](old-ledger-radar-doubles.md)
- [An old ledger took the next day's rows for its own](old-ledger-swallows-next-day.md)
- [An old ledger took other vessels' rows for its own](old-ledger-swallows-other-vessels.md)
- [A log that 0.5.0 had fed doubled from another account](old-mark-redated-doubles.md)
- [A craft of 0.6.0 logged a traceback for a newer frame (K75)](old-release-logs-a-traceback.md)
- [One cut-off craft stopped a feed of the whole fleet](one-cut-off-craft-stops-whole-feed.md)
- [Another ledger was told the wrong thing about a file](other-ledger-is-told-wrong.md)
- [`--as-new` halves the vessels of hours that were fed before 0.7.0](other-vessels-after-an-upgrade.md)
- [Feeds dropped AIS reports for owners that did not save them](owners-that-do-not-save.md)
- [A paused craft's 413 lost rows](paused-craft-413-loses-rows.md)
- [A paused file's feed ended the live one](paused-file-feed-kills-live-feed.md)
- [A slow pipe doubles or averages what another feed has](pipes-beside-other-feeds.md)
- [Pipes lost rows in five ways](pipes-lose-rows.md)
- [Pipes lost rows, and exited 0](pipes-lost-rows-and-exited-0.md)
- [A poor receiver doubled its vessels](poor-receiver-inflates-vessels.md)
- [Hourly files of sparse traffic give three times the vessels](quiet-time-between-files.md)
- [A radar beside shared AIS doubled its vessels](radar-beside-shared-ais-doubles-vessels.md)
- [After a restore, a file that the fleet had lost was "saved earlier"](refeed-after-restore-sends-nothing.md)
- [Following the advice to name a track column doubled the file](refeed-with-track-column-doubles.md)
- [A feed deleted every row once its craft was replaced](replaced-craft-makes-feed-drop-all.md)
- [Replays, and sources that passed for one, gave wrong numbers of vessels](replays-and-two-clocks.md)
- [A restart dropped undated repeats](restart-drops-undated-repeats.md)
- [A clone doubled an interrupted file](same-host-name-doubles-file.md)
- [Two feeds doubled one radar](second-feed-doubles-radar.md)
- [A dry run took the service's rows](second-feed-takes-udp-rows.md)
- [Ways in which `feed` gave a wrong map without a word](sensors-that-seem-to-watch.md)
- [A copy that was set aside still called a file saved](set-aside-copy-brings-marks.md)
- [Short runs of a live AIS feed read up to 12% high](short-runs-read-high.md)
- [Rows that a pipe set aside counted twice if their original was fed too](skipped-rows-and-their-original-count-twice.md)
- [A backlog never drained over 128 kbit/s](slow-link-never-drains-backlog.md)
- [On a slow link a patient sensor never got a feed](slow-link-never-opens-feed.md)
- [A craft with `--max-rows 100` made a feed delete its backlog](small-max-rows-drops-backlog.md)
- [A long stall doubles a moored vessel's repeats](stall-doubles-moored-repeats.md)
- [Two accounts refused each other for good](two-accounts-refuse-each-other.md)
- [Two ledgers that feed one file at once both send it](two-ledgers-at-once.md)
- [Two trackers that each pipe into `wakemap feed -` add up](two-pipes-are-one-sensor.md)
- [Two radars' logs shared their tracks](two-radar-logs-share-tracks.md)
- [Two boats that sent to one feeder doubled the vessels](two-radars-on-one-feed.md)
- [Two radars of one craft shared their tracks](two-radars-share-track-ids.md)
- [Two receivers with two clocks doubled reports](two-receivers-two-clocks-double.md)
- [An excerpt of a fed file counted twice](vessel-excerpt-doubles.md)

## Reading sensors' formats

- [One binary message made a serial feed deaf until its restart](binary-data-deafens-a-feed.md)
- [Rows that were misdated or misplaced](check-inputs.md)
- [`forecast` and `match` hid names, stops and warnings](commands-hid-names-and-stops.md)
- [A damaged archive was cut in silence](damaged-archive-is-cut-in-silence.md)
- [Faults of one vessel, of some hours, or of a table without tracks are saved](faults-of-a-part-are-saved.md)
- [`feed` took another program's port](feed-took-anothers-port.md)
- [Five spellings of times and ids were misread, with exit 0](five-spellings-misread-in-silence.md)
- [A GPS gap misplaced undated radar targets](gps-gap-misplaces-undated-radar.md)
- [A half-written line counted twice](half-written-line-doubles.md)
- [Radar rows that waited for AIS held up all others](held-echoes-stop-all-radar.md)
- [Joined tables were read by the first header](joined-tables-are-misread.md)
- [A live source went deaf to its group or its sender](live-source-went-deaf.md)
- [A live table counted repeats, and latched on its first row](live-table-repeats-and-first-row.md)
- [A logger's times were misread, with exit 0](loggers-times-misread-in-silence.md)
- [Lost vessels that a table went on listing were counted](lost-vessels-were-listed-on.md)
- [Two MAVLink systems, or two clocks, were taken for one](mavlink-senders-were-one.md)
- [Real AIS was refused when its times were cut to the minute](minute-times-were-refused.md)
- [A right live source with noisy positions loses rows](noise-passes-for-a-contradiction.md)
- [One bad target silenced a tracker for good](one-bad-target-silenced-a-tracker.md)
- [Parquet went by names](parquet-went-by-names.md)
- [A radar's table was taken for AIS](radar-table-taken-for-ais.md)
- [A radar's trial never ended](radar-trial-never-ended.md)
- [Each start counted the autopilot's list again](restart-recounted-the-autopilots-list.md)
- [One day of `26/01/19` was read as 2019](short-year-is-read-last.md)
- [Sound files were refused, or for a cause that was not theirs](sound-files-refused-for-the-wrong-cause.md)
- [Sound files were refused for a few rows](sound-files-were-refused-for-a-few-rows.md)
- [Longitudes past 180, rounded ids and named zones were misread](tables-longitudes-ids-and-zones.md)
- [Times that lay a thousand times too close were saved](times-a-thousand-times-too-close-were-saved.md)
- [Times from midnight or a recording's start were given dates](times-without-a-date.md)
- [Held, rounded and shared fixes gave wrong velocities](velocities-from-held-fixes.md)
- [Velocities that the positions contradict were saved](wrong-velocities-only-warned.md)

## Commands that change a fleet: keys, discards, retirements and restores

- [A backup replaced another](a-backup-replaced-another.md)
- [A discard took the name of a lane that stayed](a-discard-took-a-lanes-name.md)
- [A full state folder forgot a revocation](a-full-state-folder-forgot-a-revocation.md)
- [A station that hung hid the other](a-hung-station-hid-the-other.md)
- [A late copy of a call undid later places](a-late-copy-undid-later-places.md)
- [A `replace` was left half done](a-replace-was-left-half-done.md)
- [A replay's backlog escaped a discard](a-replays-backlog-escapes-a-discard.md)
- [A restored folder forgot the operators](a-restored-folder-forgot-operators.md)
- [A restored folder packed a craft's first data again](a-restored-folder-packed-first-data-again.md)
- [A retirement hit another copy's craft (partly open)](a-retirement-hit-another-copys-craft.md)
- [A retirement locked far clients out of a craft with `--tls`.](a-retirement-locked-far-clients-out.md)
- [A slow backup blocked the next](a-slow-backup-blocked-the-next.md)
- [A stalled call outlasted its revocation](a-stalled-call-outlasted-its-revocation.md)
- [A clock that stood still discarded a good backlog](a-stopped-clock-discards-a-good-backlog.md)
- [A thief's bundle opened every later backup, and the stations' fetches](a-thiefs-bundle-opened-backups.md)
- [A thief's calls counted after the craft had heard](a-thiefs-waiting-calls-counted.md)
- [A withheld discard was named only once](a-withheld-discard-was-named-once.md)
- [Advice on time zones had the wrong sign](advice-on-zones-had-the-wrong-sign.md)
- [`ca.pem` could vouch for any website](ca-vouches-for-any-website.md)
- [`chmod -R` made the fleet's folder pass for a copy](chmod-made-the-folder-a-copy.md)
- [Clients missed a retirement when most craft were off](clients-miss-retirement-among-many-craft.md)
- [Clients trusted a stolen craft that ran with `--tls`, and refused its replacement](clients-trust-stolen-craft-with-tls.md)
- [A `retire` that `keys` finished lost batches](cut-short-retire-loses-batches.md)
- [A damaged bundle put a craft's rows 11 km off](damaged-bundle-misplaces-rows.md)
- [A damaged folder discarded the wrong craft](damaged-folder-is-obeyed.md)
- [`keys` called a sound discard undone](discard-falsely-called-undone.md)
- [A `discard` that `keys` finished took good rows](discard-finished-by-keys-takes-good-rows.md)
- [A discard missed the batches that waited in its craft](discard-misses-queued-batches.md)
- [`discard` took a craft for unable to save, while a stolen one kept for it](discard-overlooks-shut-out-keeper.md)
- [A `discard` that was cut short became a late one](discard-waits-in-the-folder.md)
- [A `discard` without `--api` was a late one](discard-without-api-is-late.md)
- [Hours that were only doubted always passed for discarded](doubted-hours-always-discarded.md)
- [`--drop-old` revoked the newest key](drop-old-keeps-the-older-key.md)
- [An administrator's fast clock took a good backlog](fast-admin-clock-discards-good-backlog.md)
- [A fast clock undid a discard](fast-clock-undoes-discard.md)
- [Three craft that were started first never met](first-three-never-meet.md)
- [Folders of release 0.2.0 lacked a CA and a host](folders-of-0-2-0.md)
- [No client reached a host that ends in a dot](host-with-final-dot-is-unreachable.md)
- [`install` forgot the duty, and kept what it should not](install-forgot-the-duty.md)
- [`install` took options that could not start](install-took-what-could-not-start.md)
- [A key that 0.2.0 had dropped came back with a restore](key-dropped-by-an-early-release-returned.md)
- [`keys` after a restore discarded the rows saved since](keys-after-restore-discards-new-rows.md)
- [Keys could be read from a process's arguments](keys-in-arguments.md)
- [A plain `keys` put old places back](keys-put-old-places-back.md)
- [`keys` still repeated a forgotten discard](keys-still-repeats-forgotten-discard.md)
- [A late discard and a lost disk take good rows](late-discard-lost-disk.md)
- [A mistyped host stopped every command](mistyped-host-stops-every-command.md)
- [`move` from a restored folder trusted a retired craft](move-does-not-catch-up.md)
- [Craft that had all moved never met](moved-craft-never-meet.md)
- [Naming sent the operator key](naming-sent-the-operator-key.md)
- [An added craft whose seeds had left never joined](new-craft-whose-seeds-have-left.md)
- [A renamed host was refused its own file](new-host-name-blocks-rerun.md)
- [A key change handed back the leaked key, and `--drop-old` kept the wrong one](new-key-is-the-leaked-key.md)
- [With `--tls FILE` no command reached the fleet](own-certificate-locks-out-admin.md)
- [`pack` gave out an old bundle](pack-gave-out-an-old-bundle.md)
- [`pack` made the folder forget a `replace`](pack-made-keys-forget-a-replace.md)
- [Calls that were repeated after a restore undid a discard](repeated-calls-undo-a-discard.md)
- [A discard that was repeated after a restore later took good rows](repeated-discard-takes-good-rows.md)
- [A repeated `retire` carried nothing to a restored fleet](repeated-retire-carried-nothing.md)
- [A replacement with `--tls` passed for retired](replacement-with-tls-passes-for-retired.md)
- [A restore from copies of several ages doubled rows, or erased new ones](restore-of-mixed-ages-doubles.md)
- [`restore` replaced newer days](restore-replaced-newer-days.md)
- [A restored folder's `java.p12` refused a craft that served](restored-folder-breaks-java-store.md)
- [A folder restored elsewhere looked for `ca.pem` at its old path](restored-folder-looks-for-old-path.md)
- [A restored folder retired added craft without a hand-over](restored-folder-retires-without-hand-over.md)
- [`add` from a restored folder gave two craft one identity](restored-folder-reuses-an-id.md)
- [`retire` was content with one heir](retire-is-content-with-one-heir.md)
- [Retiring craft of an earlier release lost their batches](retire-of-older-release-loses-batches.md)
- [A `retire` that reached only the leaving craft got no further](retire-reaches-only-the-leaving-craft.md)
- [Good calls of a retired craft missed the map after an earlier discard](retired-calls-after-discard-miss-the-map.md)
- [A retired craft's disk was not counted after a restore](retired-disk-is-not-counted-after-restore.md)
- [A retired craft's name barred its replacement](retired-name-bars-replacement.md)
- [A revocation froze a craft with a hung disk, and a full disk forgot it](revocations-on-a-failing-disk.md)
- [A feed that started with an old key heard nothing](rotated-key-ends-starting-feed.md)
- [A slow clock kept a leaked key (partly open)](slow-clock-keeps-leaked-key.md)
- [The survivor of three could neither add nor retire](survivor-can-neither-add-nor-retire.md)
- [Commands for a trial reached the deployed fleet](trial-commands-reach-the-real-fleet.md)
- [Two discards of one craft were taken for one](two-folders-discard-one-craft.md)
- [The unit killed a craft at its first batch](unit-kills-craft-at-first-batch.md)
- [The guide's own steps were unsafe](unsafe-steps-in-the-guide.md)
- [`up` hid the deployed fleet from the commands](up-hides-the-deployed-fleet.md)
- [A withdrawn discard kept a retired disk from being counted](withdrawn-discard-blocks-retired-disk.md)

## Saving and spreading

- [A backlog on radios never settled](a-backlog-never-settled.md)
- [A gate fell between the spots of slow scans (K23)](a-gate-fell-between-slow-scans.md)
- [A disk kept a head, but not the pages that explain it (K2)](a-head-outlives-its-pages.md)
- [A confirmed name went with a craft that was shut out](a-name-went-with-a-craft.md)
- [A retired craft's saved batch was called absent](absent-then-counted.md)
- [A new craft that was the only link joined nothing](added-bridge-never-agrees.md)
- [Added craft did not become keepers, and nothing said why](added-craft-never-keep.md)
- [Faults in the first marks that every craft kept](added-craft-outvote-marks.md)
- [A backlog on several feeds never drained](backlog-of-several-feeds-never-drains.md)
- [A barred stream's tail was called saved with too few disks](barred-tail-called-saved.md)
- [A lost disk said `saved`, and later answered without that batch](blank-disk-forgets-its-word.md)
- [A bridge's least window overflowed a thin link](bridge-window-overflows-thin-link.md)
- [A busy bridge was never pulled from](busy-bridge-hides-its-side.md)
- [An outpost behind a busy gateway was on no other map](busy-bridge-is-never-found.md)
- [The card of a busy craft at the edge never left it](busy-edge-craft-is-never-heard.md)
- [A head whose fine body was lost did not settle while its craft's sensor wrote](busy-fork-never-settles.md)
- [The core answered a call twice](call-answered-twice.md)
- [The independent checker missed lost weight, now and then](checker-missed-unplaced-weight.md)
- [Clones with one host name saved nothing](clones-with-one-host-name.md)
- [A killed `retire` stopped saves](dead-retire-stops-an-island.md)
- [A deaf keeper made a needed one look spare](deaf-keeper-makes-another-spare.md)
- [Deposits stayed in memory after their answers](deposits-stayed-in-memory.md)
- [A direct link left through the radio, uncounted](direct-link-escapes-duty.md)
- [Saved airtime overran radios that spread their duty evenly](duty-stalls-even-radios.md)
- [An era was finished by a stream that did not hold its batches](era-finished-without-its-batches.md)
- ["Every craft" was an earlier fleet](every-craft-was-an-earlier-fleet.md)
- [A fine body could be given up while three disks had it](fine-body-lacked-by-stale-words.md)
- [After an upgrade, each stream's first step was its whole body](first-step-after-an-upgrade-is-whole.md)
- [Moved folders were set aside for a roll call that they had forgotten](forgotten-call-sets-copies-aside.md)
- [A forgotten discard came back by gossip, and took good rows](forgotten-discard-returns-by-gossip.md)
- [A full disk blocked a roll call](full-disk-blocks-roll-call.md)
- [A full disk hung the call for a feed](full-disk-hangs-open-feed.md)
- [An heir with a full disk stalled a hand-over](full-heir-stalls-hand-over.md)
- [One full disk held up other craft](full-keeper-leaves-batch-pending.md)
- [Three full disks kept a fork from being mended](full-menders.md)
- [A relay with a full disk stopped another craft's saves and reads](full-relay-stops-anothers-saves.md)
- [A craft that had given up a summary answered wrongly](given-up-summary-gives-wrong-answers.md)
- [After a restore, a retired craft brought back the history that the fleet had left](hand-over-doubles-after-restore.md)
- [A hand-over was not believed while a keeper stayed](hand-over-is-not-believed.md)
- [Hand-overs started again for ever](hand-overs-started-again-for-ever.md)
- [Reads awaited a head that they already had](head-awaits-what-it-holds.md)
- [A craft's reads lacked a batch that it had saved for a retired one](heir-forgets-what-it-saved.md)
- [Radios fetched a version that they held, over and over](held-version-fetched-again.md)
- [A hub took no further link](hub-never-takes-a-new-bridge.md)
- [A hub served 24 craft, and pulled from 13](hub-of-many-leaves-them-behind.md)
- [A retired craft's call was `invalid`, and then counted](invalid-before-the-hand-over.md)
- [A counted call was answered `invalid`](invalid-for-a-counted-call.md)
- [A keeper never published a saved batch on its own machine](keeper-never-publishes-on-one-machine.md)
- [Under a duty, a retirement stopped saves for up to two minutes, and a hand-over took one](key-change-waits-under-a-duty.md)
- [A late copy doubled or erased batches, and its first fix set saved ones aside](late-copy-doubles-or-erases.md)
- [Finds that have not been traced](late-finds-not-traced.md)
- [A hand-over came too late for an origin that lost its disk](late-hand-over-after-lost-disk.md)
- [A large fleet's digests changed again after it had agreed](late-settling-upsets-agreement.md)
- [Late streams after a power cut](late-streams-after-a-power-cut.md)
- [On radios, a craft could ask for links for ever, and never for pages](links-put-off-pages.md)
- [A saved batch was on no map while only one of its holders ran](lone-holder-hides-a-saved-batch.md)
- [A long bridge forgot every pull before its reply came](long-bridge-forgets-its-pulls.md)
- [Long links held the turn for wholes](long-links-held-the-turn.md)
- [A long mend blocked its craft](long-mend-blocks-its-craft.md)
- [A mend with over 2.4 MB of pages could not be saved](long-mend-cannot-be-sent.md)
- [Long summaries took over 30 s on a lossy radio](long-summaries-on-lossy-radio.md)
- [One fresh tangle in a hundred agreed late](lossy-links-agree-late.md)
- [A returning bridge took over a minute on a lossy radio](lossy-radio-mirrors-one-by-one.md)
- [After a lost disk, reads await every craft](lost-disk-awaits-sunk-craft.md)
- [A craft with a lost disk never joined newer craft](lost-disk-never-rejoins-newer-craft.md)
- [A lost disk could save in a finished round](lost-disk-saves-in-a-finished-round.md)
- [A lost long message held up another stream's save](lost-parcel-holds-up-a-mend.md)
- [Three lost datagrams hid a lone link for 33 s](lost-ping-hides-lone-bridge.md)
- [A lost pull held up a craft's other links](lost-pull-holds-up-other-links.md)
- [A member could acknowledge a save for its keepers (K77)](member-fakes-an-acknowledgement.md)
- [A craft on a narrow direct link could jam itself](narrow-link-jams-itself.md)
- [A radio that had just booted waited a minute for a version that nobody had](newcomer-awaits-a-lost-version.md)
- [A newcomer stopped the reads of craft that had been away](newcomer-stops-reads.md)
- [An old backup let `version` grow](old-backup-lets-version-grow.md)
- [An old craft's hand-over began anew with each boot of an heir](old-craft-hands-over-for-ever.md)
- [A restored craft answered without its own batches](old-disk-lacks-own-batches.md)
- [An old feed was told `unknown`, and a repeat another batch's place](old-feed-unknown-and-wrong-n.md)
- [A call on an old feed waited up to 10 s for its answer](old-feeds-answered-late.md)
- [Release 0.6.0 ended a feed without a batch that a later release had saved](old-release-ends-a-saved-tail.md)
- [An old token was taken on trust](old-token-taken-on-trust.md)
- [One lost disk lost the batches of an island](one-lost-disk-loses-saved-batches.md)
- [One lost disk uncounted all that its craft had ever saved](one-lost-disk-uncounts-a-whole-life.md)
- [Mirrors went to the wrong neighbours, ten seconds apart](one-way-neighbours-starve-bridge.md)
- [Other feeds ended a feed's order](other-feeds-end-a-feeds-order.md)
- [Past days went with one disk](past-days-went-with-one-disk.md)
- [A batch stays pending until an absent keeper has been up](pending-awaits-absent-keeper.md)
- [A batch waited for the keeper of a bid that never won](pending-waits-for-a-craft-that-kept-nothing.md)
- [Three of five voters are not enough](pending-with-most-voters-up.md)
- [Pieces that no craft had kept a head from settling](pieces-hide-a-fine-body.md)
- [Pieces without their heads, and what heirs confirmed](pieces-on-a-card.md)
- [One poor link between two sites took over 30 s](poor-bridge-agrees-late.md)
- [After a power cut, cards crowded batches off the radios](power-cut-fills-the-radios.md)
- [A power cut hid batches that had been read](power-cut-hides-saved-batches.md)
- [A quiet radio remembered a spell of loss for half a minute](quiet-radio-remembers-loss.md)
- [Two gateways that had met by radio never used their direct link](radio-hides-direct-bridge.md)
- [A file that was fed again counted twice beside a newer disk of 0.6.0](refed-file-doubles-beside-old-disk.md)
- [A stream that was never offered again](repeated-pull-hides-a-stream.md)
- [Repeated calls held up all saves on radios](repeats-jam-radios.md)
- [Repeated calls left half of all rows off the map](repeats-leave-rows-off-the-map.md)
- [A craft that booted on a full disk seemed unreachable](restart-on-full-disk-looks-unreachable.md)
- [Reads went backwards after a restart](restart-reads-go-backwards.md)
- [Two copies that kept restarting made too many streams](restarting-copies-make-streams.md)
- [A restored fleet on slow radios answered late](restored-radios-answer-late.md)
- [After a restore, an idle craft's stream never settled](restored-stream-never-settles.md)
- [Retiring the heirs lost what they had been handed](retire-in-turn-loses-handed-over.md)
- [A stale keeper undid a hand-over](retire-lets-stale-keeper-undo-hand-over.md)
- [`retire --api ONE` lost batches](retire-through-one-craft-loses-batches.md)
- [Retiring a sponsor took an admission back](retire-unadmits-the-replacement.md)
- [A retirement split a fleet that was at its duty's limit](retire-under-duty-splits-fleet.md)
- [A retired craft's calls missed the map after an unconfirmed discard](retired-calls-still-miss-the-map.md)
- [A retired craft never handed over, once all others had moved](retired-craft-cannot-find-the-fleet.md)
- [A retired craft doubled a batch after a restore](retired-craft-doubles-after-restore.md)
- [A retired craft on a radio never handed over](retired-craft-never-hands-over.md)
- [A retired craft's feed stayed pending for good](retired-feed-pending-for-good.md)
- [An island that was retired lost its batches](retired-island-loses-batches.md)
- [A retired island's stream was never settled](retired-island-stays-coarse.md)
- [A retired stream lived only in checkpoints](retired-stream-has-no-keepers.md)
- [A retirement split a line of slow radios for minutes](retirement-splits-a-slow-line.md)
- [A patrol's return undid its settling, and spent one neighbour's duty](return-undoes-its-settling.md)
- [Craft never agreed on a name](rival-names-never-agreed.md)
- [A lost disk on a radio waited for cards that it had missed](roll-call-awaits-missed-cards.md)
- [A roll call missed a head that waited for a page](roll-call-misses-a-head-aside.md)
- [A roll call never ended](roll-call-never-ends.md)
- [A rollback renewed a craft's saved airtime](rollback-renews-the-duty.md)
- [A forgotten discard took good rows after a second bad disk](second-bad-disk-and-a-forgotten-discard.md)
- [Seven storms of 2,000 failed](seven-storms.md)
- [A skipped number stopped a craft's reads](skip-stops-reads.md)
- [One slow link among fast ones carried next to nothing](slow-bridge-never-agrees.md)
- [Slow disks everywhere stopped all saves](slow-fsync-stops-all-saves.md)
- [With a round trip of 0.3 s, some batches were never counted](slow-links-never-agree.md)
- [A small fleet on radios never settled if it had just healed](small-radio-fleet-never-settles.md)
- [A retired craft's repeat counted twice at a craft whose reads stood](standing-stand-in-doubles.md)
- [Craft of a starved fleet saved nothing for minutes](starved-craft-save-nothing.md)
- [A craft kept asking for steps from a rival head](steps-from-a-rival-head.md)
- [A straggler from a craft's old address hid its new one](straggler-hides-new-address.md)
- [After a retirement, the radio's key waited behind the places](the-key-waited-behind-places.md)
- [A bridge that was offered too much carried nothing](thin-bridge-collapses.md)
- [A radio that was twice out of range stayed behind](twice-out-of-range-never-catches-up.md)
- [Two copies of a craft refused reads, and blamed others](two-copies-refuse-reads.md)
- [Two copies of the folder split the roster](two-folders-split-roster.md)
- [Two streams of one round never finished](two-streams-of-one-round-never-finish.md)
- [Retired craft that had not heard of it misled a lost disk](unaware-retired-craft-mislead-a-lost-disk.md)
- [A new field of links renamed the pages of 0.7.0](upgrade-renames-page.md)
- [Crashed craft of 0.2.0 answer no reads in a mixed fleet](upgraded-craft-answer-no-reads.md)
- [A `ValueError` of the core passed for a bad packet](value-errors-of-the-core.md)
- [Voters stopped after 256 unfinished bids](voters-stop-after-256-bids.md)

## A craft's disk, links and HTTP server

- [After a discard had come back, a restart left one batch off the map](a-call-without-rows-broke-the-replay.md)
- [A discard spared boots from before it](a-discard-spared-earlier-boots.md)
- [A discard of release 0.3.0 took good rows after a restore](a-discard-with-no-moment-took-good-rows.md)
- [A system of coordinates in OGC's web form was ignored](a-linked-crs-was-ignored.md)
- [A list in an empty batch stopped its feed](a-list-in-an-empty-batch-stopped-its-feed.md)
- [A lossy link looked sound during a long gap](a-lossy-link-looked-sound-in-a-gap.md)
- [A read behind its token hung](a-read-behind-its-token-hung.md)
- [A feeder whose key is revoked raises no alert](a-revoked-key-hides-a-backlog.md)
- [A spent duty locked the administrator out](a-spent-duty-locked-the-administrator-out.md)
- [Alerts fired for sound fleets](alerts-fire-for-sound-fleets.md)
- [The API's replies could exceed the duty](api-replies-exceed-the-duty.md)
- [Damage that stopped a craft for good, or ended it](bad-sector-stops-craft.md)
- [The CSV and the bare GeoJSON had no version](bare-files-have-no-version.md)
- [A craft that had booted took a recording (K81)](booted-craft-takes-a-recording.md)
- [A craft with many readers gave sensors silence](busy-craft-accepts-nobody.md)
- [A craft refused batches beside other busy programs](busy-neighbour.md)
- [A clock that was set back dropped a backlog](clock-set-back-drops-backlog.md)
- [A step of the clock doubled a backlog](clock-step-doubles-backlog.md)
- [One rock in a coastline broke every read](coastline-speck-breaks-reads.md)
- [One header froze a craft](content-type-freezes-craft.md)
- [Two copies answer reads on slow radios](copies-answer-on-slow-radios.md)
- [A copy that was written over the same files was not noticed](copy-written-in-place-is-not-noticed.md)
- [Gates, zones, grids and flows stalled every other read](costly-reads-stalled-cheap-ones.md)
- [A craft that other programs crowd out saves late](crowded-craft-saves-late.md)
- [A `discard` that `keys` finished took good rows](cut-short-discard-loses-later-rows.md)
- [A little damage at a boot cost the whole disk](damage-at-boot-costs-the-disk.md)
- [Damage ended a running craft](damage-while-running-crashes.md)
- [After a damaged checkpoint, reads went backwards](damaged-checkpoint-reads-go-backwards.md)
- [An outsider could provoke hellos (K82, partly open)](damaged-packets-draw-hellos.md)
- [A deleted checkpoint took reads backwards](deleted-checkpoint-reads-go-backwards.md)
- [A keeper confirmed batches into a deleted file](deleted-ledger-confirms.md)
- [A discard missed a backlog after a lost disk or an upgrade](discard-misses-backlog-on-new-disk.md)
- [A discard misses a feed's backlog](discard-misses-feed-backlog.md)
- [An `Expect` header gave 500](expect-header-gives-500.md)
- [A batch that the model failed on took whole streams with it](failed-batch-takes-absorbed-streams.md)
- [A failed fsync and two restarts lost the whole ledger](failed-fsync-loses-the-ledger.md)
- [A fault of the core passed for a bad packet](fault-taken-for-a-bad-packet.md)
- [A file fed in a partition doubled](file-fed-in-partition-doubles.md)
- [The tour of the API sometimes saw no 503 for a batch (K106)](flaky-openapi-test.md)
- [A craft that had missed 32,768 frames stayed deaf](frame-counter-wraps.md)
- [`PUT /v1/roster` got no reply from a craft with a full disk](full-disk-hangs-roster-call.md)
- [A discard took a good backlog for good](good-backlog-never-comes-back.md)
- [Under a duty of 1%, greetings, keys and hand-overs waited](greetings-wait-under-a-duty.md)
- [A gzip body was saved unchecked](gzip-body-unchecked.md)
- [A craft whose disk hung passed for healthy](hung-disk-looks-healthy.md)
- [A counted batch was called invalid](invalid-but-counted.md)
- [A database beyond mending took its sound journals along](journals-of-a-lost-database.md)
- [Large forecasts all timed out, and slow readers pinned their answers](large-questions-starve-each-other.md)
- [Small batches came back late, and not all](late-discard-small-batches.md)
- [Later rows of an earlier stream stayed off the map](late-discard-two-streams.md)
- [A craft misjudged which of a ledger's batches were discarded](ledger-misjudged-discarded-batches.md)
- [A lone counter told no witness](lone-counter-tells-no-witness.md)
- [Requests that took a craft's memory, froze it, or got no proper answer](long-urls-pin-memory.md)
- [Clocks that lost time doubled a backlog](lost-clock-doubles-backlog.md)
- [A folder that was moved to another disk passed for a removed one](moved-to-another-disk.md)
- [A move off a `noatime` disk passed for emptying](moves-that-no-disk-dates.md)
- [Only a name's first address was tried](name-with-two-addresses.md)
- [Patterns lost their names after an upgrade from 0.2.0](names-lapse-after-upgrade-from-0-2-0.md)
- [Odd requests gave 500, or no reply](odd-requests-give-500.md)
- [A restored disk gave rows back twice](old-disk-relearns-rows-twice.md)
- [Shared AIS doubled in partitions, in five ways](partition-outlasts-the-hold.md)
- [Pings to machines that were off stopped all sending for 3 s](pings-fill-the-send-buffer.md)
- [Queries queued without bound at a craft that is watched](queries-queue-at-a-watched-craft.md)
- [Quiet water and a dead sensor were confused](quiet-water-and-a-dead-sensor-were-confused.md)
- [One failed read threw a sound ledger away](read-error-discards-the-ledger.md)
- [The new clocks misread some good logs](reading-regressions.md)
- [A recording from between two retirements drew questions (K82)](recording-draws-questions.md)
- [Refusing readers kept sensors waiting](refusals-keep-sensors-waiting.md)
- [A repeated nonce exposed frames (K83)](repeated-nonce-exposes-frames.md)
- [Replies ignored the form that was asked for](replies-ignored-the-form-that-was-asked-for.md)
- [A discard's age leaves out the time that its holders were off](restart-forgets-discards-age.md)
- [A restore forgot a retirement, and revived dropped keys (K79)](restore-forgets-a-retirement.md)
- [Another craft called a pending batch invalid](retry-at-swapped-address-is-invalid.md)
- [A returning craft counted its backlog again](returning-craft-asks-nobody.md)
- [A second administrator's machine undid a discard](second-desk-undoes-discard.md)
- [Seven faults of feeders and sensors](seven-faults-of-feeders-and-sensors.md)
- [A slow reader that gave way was logged as a failure](slow-readers-logged-as-failures.md)
- [Slow readers of grids filled a craft](slow-readers-of-grids-filled-a-craft.md)
- [Small reads skipped every line, and refusals came late](small-reads-skipped-every-line.md)
- [A stalled link doubled shared AIS](stalled-receiver-link-doubles-ais.md)
- [`status` showed a craft with a full disk as sound](status-hid-a-full-disk.md)
- [A stolen craft was sent the administrator's own key](stolen-craft-gets-the-admins-key.md)
- [A thin line cut large answers short](thin-line-cuts-answers.md)
- [Threads on one operator overran its deadline](threads-overrun-deadline.md)
- [Crowds of TLS callers left a craft large](tls-crowds-ratchet-memory.md)
- [A token did not cover a discard](token-ignores-discard.md)
- [One feed sent two feeds' backlogs](two-feeds-one-ledger-double-backlog.md)
- [Two tests of radios passed by their seeds](two-tests-of-radios-passed-by-their-seeds.md)
- [Undated repeats counted at each craft](undated-reports-count-at-each-craft.md)
- [One sector that took no write stopped all saves](unwritable-sector.md)
- [Three calls froze craft for up to 32 s](vessel-notices-freeze-other-craft.md)
- [A crowd of large reads took a craft to 540 MB](waiting-reads-swelled-a-craft.md)

## The model

- [A busy spell that was over closed a thin lane](a-busy-spell-closed-a-thin-lane.md)
- [A discard took another file's watch, and 20 vessels read 72,000](a-discard-took-another-files-watch.md)
- [A rush hour far away moves a young lane's present (open)](a-far-rush-hour-moves-a-young-lane.md)
- [A first wrong time dated a craft for good](a-first-wrong-time-dated-a-craft.md)
- [A busy craft's glimpse took a young lane off the list](a-glimpse-unlisted-a-young-lane.md)
- [An hour that was watched for 50 s read empty](a-glimpsed-hour-read-empty.md)
- [A new route was not usual](a-new-route-was-not-usual.md)
- [A patrol's hours did not add up](a-patrols-hours-did-not-add-up.md)
- [Rows paid for a pause whose watch had been discarded](a-pause-around-a-discard.md)
- [An old file lowered a young lane's present](a-pulse-waited-while-its-watch-grew.md)
- [A relieved sensor without a watch seemed to watch on](a-relieved-sensor-watched-on.md)
- [Short sorties read 28 for 20](a-resumed-learner-misjudges-its-watch.md)
- [A row at the edge of a watch counted as a whole vessel](a-row-in-a-crack-is-a-whole-vessel.md)
- [A second sensor by day doubled `at` then, and made all time read 15 for 10](a-second-sensors-hours-count-double.md)
- [A craft that restarted with a slightly slow clock counted those seconds' vessels twice](a-slow-clock-at-boot-counted-twice.md)
- [A lane at a common rim read high (partly open)](a-young-lane-at-a-rim-reads-high.md)
- [Vessels in sight counted twice towards the listing](absorbed-vessels-count-again.md)
- [An AIS receiver's silence closed a lane of boats that have no AIS](ais-closes-a-lane-that-it-cannot-see.md)
- [AIS halved a lane that only a sensor without a watch saw](ais-halves-a-sensor-without-a-watch.md)
- [A steady lane read 30 to 72 for 20 beside a file and live AIS](an-old-file-inflates-a-steady-lane.md)
- [`at` gave a steady lane of 10 the timetable of its patrol, and 30 vessels at noon](at-follows-the-patrol.md)
- [`at` gave a night route 0.9 crossings for 6, and a morning's rush to both directions](at-gives-every-route-one-timetable.md)
- [`at` gave 5.9 m/s for 7, with a standard error of 0.11](at-gives-the-long-runs-speed.md)
- [`at` gave an hour that nobody had watched as known](at-gives-unwatched-hours.md)
- [`at` was the present's traffic times a factor](at-starts-from-the-present.md)
- [A backlog made 2,056 vessels of 20](backlog-multiplies-vessels.md)
- [Calls that were repeated at a replacement were misweighed](calls-at-a-replacement-were-misweighed.md)
- [A clock that began behind left its dates when it was put right](clock-put-right-keeps-wrong-dates.md)
- [A clock reset to 1970 made 823 vessels of 20](clock-reset-to-1970.md)
- [A closed lane's vessels went to the other lanes](closed-lane-inflates-others.md)
- [A ferry behind its batch kept no pauses](delayed-ferry-goes-dormant.md)
- [A lane behind its batch had no first date](delayed-lane-has-no-first-seen.md)
- [A camera that looked at four discs in turn gave 80 vessels for 20](discs-in-turn-multiply-vessels.md)
- [A clock that was 20 s off nearly doubled the vessels](empty-batches-on-another-clock.md)
- [A relief that saw only empty water left a closed lane active](empty-relief-keeps-lane-awake.md)
- [A busy sector filled its body with single vessels](every-row-an-atom.md)
- [False plots of a slow tracker listed false lanes](false-plots-of-a-slow-tracker-listed-lanes.md)
- [False returns were offered as traffic](false-returns-are-stray-traffic.md)
- [One far boat put another craft's lane to sleep](far-row-puts-lanes-to-sleep.md)
- [A timetable made an older file the present](ferry-timetable-redates-older-file.md)
- [One file, fed once, took a third off the present](file-gives-streams-a-lag.md)
- [A craft that had moved still watched its old water](file-of-other-water-closes-lanes.md)
- [A craft with too many pieces read its old water as empty](full-craft-forgets-its-lanes.md)
- [One row a year ahead stopped the fleet's time](future-row-freezes-fleet-time.md)
- [A receiver that had been silent showed half its vessels](gap-halves-the-present.md)
- [A gate where two radar logs adjoin read 16 for 30](gates-where-two-radar-logs-adjoin.md)
- [A GPS restart aged the map](gps-restart-ages-the-map.md)
- [Vessels that another craft took over counted twice for 75 s](hand-over-doubles-the-present.md)
- [Ids that had been listed gave 404](ids-stop-resolving.md)
- [A sensor that joined an hour ahead dated its lane an hour early](joining-sensor-is-dated-early.md)
- [Craft that were laid up thinned the long run](laid-up-craft-thin-long-run.md)
- [A lane was offered 1.5 km past its end](lane-offered-beyond-its-end.md)
- [One batch resent after a heal made up to 190 vessels of 20](late-batch-after-heal.md)
- [A late scan paid for only a part of its watch](late-scan-pays-half.md)
- [Scans without ids that overtook each other gave 56 vessels for 20](late-scans-without-ids-multiply-vessels.md)
- [Late scans without ids or a watch were paid for twice](late-scans-without-ids-paid-twice.md)
- [A craft with one neighbour never decides an old feed](leaf-never-decides.md)
- [Water that a sensor had left passed for watched](left-water-stays-fresh.md)
- [Live rows after a thin archive were dated at its end](live-after-thin-file-is-misdated.md)
- [A live feed misdated rows after a clock stepped](live-clock.md)
- [A file that was dated ahead redated a live sensor](local-time-file-redates-live-lane.md)
- [Ten lone rows joined two lanes](lone-rows-wrong-list.md)
- [After a lost disk, 20 vessels read 95](lost-disk-cuts-a-range-twice.md)
- [With 80 cameras on one craft, 32 gates read double](many-sources-double-vessels.md)
- [Over 512 part-time squares lost their hours](many-squares-lose-their-hours.md)
- [A merge summed one watch several times](merge-sums-a-watch-twice.md)
- [Moored vessels made a nearby ferry's gate read 21 for 6](moored-vessels-multiply-a-lane.md)
- [Names moved to other lanes after a restore](names-move-to-other-lanes-after-restore.md)
- [A sector that was narrowed inflated the long run](narrowed-sector-inflates-vessels.md)
- [A lane that opened while craft took turns read up to a fifth low](new-lane-during-turns-reads-low.md)
- [A slowed lane read 3 to 4% too slow once its craft began new streams](new-streams-overstate-a-change-of-speed.md)
- [A log with a night off counted twice](night-off-counts-twice.md)
- [A noisy radar without ids loses its tracks](noisy-radars-lose-their-tracks.md)
- [After an upgrade from 0.6.0, a file's hours thinned a lane in other water](old-body-has-one-box.md)
- [A restored disk gave rows back twice, paid for by moored vessels](old-disk-relearns-rows-twice-moored.md)
- [Backlogs and old news outvoted right clocks](old-rows-outvote-right-clocks.md)
- [An older file for the whole fleet moved a newer one](older-file-moves-newer-one.md)
- [Last month's file put today's lane to sleep](older-file-rewrites-dates.md)
- [One read took gigabytes, under polygons that change](one-read-takes-gigabytes.md)
- [One row that was dated a day ahead turned the present into the long run](one-row-ahead-freezes-the-present.md)
- [One scan in many batches passed for a stopped clock](one-scan-in-many-batches.md)
- [One row an hour ahead put a busy lane to sleep](one-wrong-clock-row-hides-lanes.md)
- [An outage counted as empty water where each craft had few vessels](outage-in-file-depends-on-fleet-size.md)
- [Sensors that state no watch added up](overlapping-sensors-add-up.md)
- [One far boat made a lane count twice during a partition](partition-doubles-vessels.md)
- [A craft that was paused dated its waiting calls over one another](pause-misdates-live-rows.md)
- [A source that was polled every ten minutes, and late, went dormant](polled-late-source-is-dormant.md)
- [A present speed of 159 m/s from rows of 25](present-speed-beyond-any-row.md)
- [A radar without ids counts too few vessels](radar-counts-too-few.md)
- [Two minutes of radar at a rush multiplied a lane by eight, for good](radar-glimpse-multiplies-ais.md)
- [Radar rows that overtook AIS made 60 vessels of 20](radar-overtakes-ais.md)
- [Reports that come seldom and at random count too few vessels](random-reports-count-too-few.md)
- [A file that was fed again after a discard weighed nothing](refeed-after-discard-weighs-nothing.md)
- [A craft that was relieved and came back counted the long run twice](relief-and-return-inflates.md)
- [One far boat made a relieved lane count twice](relief-doubles-vessels.md)
- [A watch that was stated again from another GPS fix counted again](restated-watch-counts-again.md)
- [A retired craft's calls, repeated at five others, turned 20 vessels into 43](retired-calls-multiply-vessels.md)
- [A ferry that came back within ten minutes counted for its time out of sight](returning-ferry-counts-while-away.md)
- [Two lanes that crossed were one pattern](reversed-lane-joins-crossing-one.md)
- [A second file of the same hour redated the map](same-hour-twice-redates.md)
- [Scraps could cost a piece the stamp of a listed pattern (partly open)](scraps-crowd-out-stamps.md)
- [A second file, after a craft was added, gave 10,859 vessels for 60](second-file-after-add.md)
- [A week that came as two files closed routes after an hour's silence](second-file-closes-routes.md)
- [A source's second polygon for the same time was not watched](second-water-is-unwatched.md)
- [Looks of 2.5 s gave 8 vessels for 20, and frames of 0.1 s gave 203](short-looks-scale-vessels.md)
- [Scans six minutes apart gave a third of the vessels](six-minute-scans-lose-vessels.md)
- [A slow camera's lane was not listed if its craft also had a radar](slow-camera-beside-a-radar.md)
- [Scans every three minutes gave 0.06 vessels for 10](slow-scans-empty-the-map.md)
- [A slow sensor without ids was never listed after a fast one](slow-sensor-never-listed.md)
- [Slow vessels hid a clock's step](slow-vessels-hid-a-clocks-step.md)
- [Squares that came out of order lost a quarter of their watched time](squares-out-of-order-lose-time.md)
- [Stale moored rows held back the stream's time](stale-moored-rows-stop-time.md)
- [A clock that stood made 711 vessels of 20](stopped-clock-inflates-vessels.md)
- [A thin sensor watched through the outage of a busy one](thin-sensor-watches-through-outage.md)
- [A timetable was an hour off after the clocks changed](timetable-after-the-clocks-change.md)
- [A trailing sensor counted twice at its end](trailing-sensor-doubles-at-end.md)
- [True descriptions of a watch gave wrong counts](true-watches-gave-wrong-counts.md)
- [Craft that shared a lane and then took turns misjudged its long run](turns-after-sharing-thin-long-run.md)
- [Two files of different days, sent at once, got one date](two-files-at-once-get-one-date.md)
- [Two files of the same hours gave a quarter of the vessels](two-files-of-one-day.md)
- [Two sensors that started together were dated a day early](two-sensors-prove-each-other.md)
- [Two unnamed sensors with the same ids counted as one](unnamed-sensors-share-ids.md)
- [The weigher kept every track id for ever](weigher-keeps-every-track.md)
- [AIS over 1,600 squares lost its water after a few breaks](wide-ais-with-breaks.md)
- [One wrong row took a small batch's time](wrong-clock-row-in-small-batch.md)
- [A young lane was cut short](young-lane-is-cut-short.md)

## Forecasts, gates and zones

- [A gate took a third of a second, and twenty stalled their craft](a-gate-took-a-third-of-a-second.md)
- [A glimpse borrowed the margin of a long watch](a-glimpse-got-a-narrow-margin.md)
- [A grid counted too much under a camera](a-grid-counted-twice-under-a-camera.md)
- [Gates across a winding river read low](a-winding-river-read-low.md)
- [An hour's count included water that is not watched then](an-hour-counted-unwatched-water.md)
- [Zones under a camera within a radar's water read 1.6 to 1.9 for 1](camera-within-a-radar-counts-twice.md)
- [A steady ferry's present followed a lane 28 km away, outside its margin](far-lane-drags-a-ferry.md)
- [Forecasts ignored true north](forecasts-ignored-true-north.md)
- [A gate on a slowed lane read 95 for 60](gate-ignores-the-presents-speed.md)
- [A gate under a small camera read 17 for 60](gate-under-a-small-sensor.md)
- [Gates at the seam of two AIS files read 3 and 47 for 30](gates-at-the-seam-of-two-files.md)
- [`match` listed Monday's ferries, and missed a vessel at 100 knots](match-misjudged-ferries-and-racers.md)
- [Commands misread two ways to write a time](misread-times-of-commands.md)
- [An odd id gave 500](odd-ids-give-500.md)
- [A forecast's paths depended on which other times were asked](paths-depend-on-other-times.md)
- [With nine sensors, 28 of 40 margins held](sensors-narrow-the-margins.md)

## Stations and their events

- [A station never fetched some days again](a-cursor-outlived-its-archive.md)
- [A station served a damaged table, and one bad block took all its days](a-damaged-table-was-served.md)
- [A day that craft saved beyond a broken link was called whole](a-day-beyond-a-broken-link-was-whole.md)
- [A keeper with a new disk made days whole](a-forgetful-keeper-made-days-whole.md)
- [A gap within one batch killed its craft](a-gap-within-a-batch-killed-its-craft.md)
- [A day whose rows were all missing had the margin [0, 0]](a-missing-day-had-a-margin-of-nothing.md)
- [One batch of next year became the default report](a-row-of-next-year-was-the-last-week.md)
- [A radar that was off closed a lane, and a recharge raised `silent`](a-sensor-that-was-off-raised-events.md)
- [A shared id invented passages](a-shared-id-invented-passages.md)
- [A stray plot made far water read as empty](a-stray-plot-made-far-water-empty.md)
- [An upgrade lost the open day](an-upgrade-lost-the-open-day.md)
- [After the upgrade, some days stayed on the station's disk alone](days-stayed-on-the-station-alone.md)
- [A follower skipped events, and a wrong clock kept alerts on](events-skipped-between-stations.md)
- [Garbled times filled every station's disk, and empty years held up its answers](garbled-times-filled-every-station.md)
- [Garbled times made a day each](garbled-times-made-a-day-each.md)
- [`missing` listed every day, and a year of it froze a station](missing-listed-every-day.md)
- [Old zone files of the system cut the days](old-system-zones-cut-the-days.md)
- [Past days were rates times guessed hours](past-days-were-rates-times-guessed-hours.md)
- [NetCDF with dates named no coordinate system](past-netcdf-had-no-system.md)
- [Rows of minutes that were already watched vanished from their day](rows-of-watched-minutes-vanished.md)

## The Python client

- [A client saved rows without a track as the vessel "nan"](a-missing-name-became-a-vessel.md)
- [A watch's `seconds` could not be a duration](a-watch-with-a-duration.md)
- [A receipt's callback hung the sensor](callback-deadlocks-sensor.md)
- [A cancelled batch still counted](cancelled-submit-still-counts.md)
- [The client overran its deadlines](client-deadlines-overrun.md)
- [Clients change ids and masked values, and miss a finished stream](clients-change-values.md)
- [A client without `ca.pem` trusted a stolen craft](clients-trust-stolen-craft-with-public-tls.md)
- [Commands failed on a narrow link](commands-failed-on-a-narrow-link.md)
- [Degrees in `x` and `y` were taken for metres](degrees-taken-for-metres.md)
- [A counted batch was called invalid](doubted-batch-called-invalid.md)
- [The test of one slow save timed out now and then (K88)](flaky-window-test.md)
- [A client hung after a fork](forked-client-hangs.md)
- [Frames and exports of past days said less than the replies](frames-and-past-exports-said-less.md)
- [Large reads timed out, or took gigabytes in the client](large-reads-failed-in-the-client.md)
- [Masked values were saved](masked-values-are-sent.md)
- [One answer of the client joined several versions](one-answer-of-several-versions.md)
- [An operator stayed at a craft that lacked the new key](operator-stops-at-craft-behind-on-keys.md)
- [A proxy's 404 ended a feeder, and nginx held events back](proxies-end-feeds-and-hold-events.md)
- [After an event, `/v1/area` was unavailable](read-after-watch-is-unavailable.md)
- [A sensor that refilled its arrays saved the wrong rows](refilled-arrays.md)
- [`resume` called an invalid batch saved](resume-calls-an-invalid-batch-saved.md)
- [`Sensor` dropped `seconds`, and took durations for numbers](sensor-drops-seconds.md)
- [A steady 4 Mbit/s could not export a grid](slow-link-never-exports.md)
- [`submit` miscounted a frame that was ordered by vessel](submit-ignores-the-order.md)
- [The clients gave up on a slow link that worked](thin-link-defeats-clients.md)
- [Three silent craft stopped every command](three-silent-craft-stop-commands.md)
- [A client's token missed rows that it had saved or seen](tokens-miss-what-was-seen.md)
- [An unsorted frame inflated `vessels`](unsorted-frame-inflates-vessels.md)
- [`watch` went backwards](watch-goes-backwards.md)

## The map page and exports

- [A click on a gate's pin doubled its count](a-click-on-a-pin-doubled-a-gate.md)
- [A gate hid its water's age, an export made up one, and density ignored a pick](ages-in-gates-and-exports.md)
- [An export mixed versions of the map](export-mixes-versions.md)
- [Exports held more or less than was asked](exports-held-other-than-was-asked.md)
- [Exported files tripped their readers](exports-trip-their-readers.md)
- [A grid of densities missed or multiplied a narrow lane](grid-misses-a-narrow-lane.md)
- [Six false things on the map page](map-page-shows-false-things.md)
- [The page kept old shading while its next read hung](old-shading-under-live.md)
- [The PNG left out land that goes round the world](png-omits-wide-land.md)
- [Of two gates that were saved apart, one vanished](rival-places-lost-a-gate.md)
- [Small faults of the page and the commands](small-faults-of-questions-on-screen.md)
- [Small faults of the map page](small-faults-of-the-map-page.md)
- [The map showed one hour's figures under another's name](the-map-showed-one-hours-figures-under-anothers-name.md)
- [The page counted stations as disks](the-page-counted-stations-as-disks.md)
- [Water that the map had not read looked watched and empty](unread-water-looked-watched-and-empty.md)

## The lab and the tests

- [An early timer took a query out of a benchmark's phase](an-early-timer-lost-a-benchmarks-query.md)
- [Seven ways in which a fault test could fail by chance](fault-tests-could-fail-by-chance.md)
- [Moored vessels gave a late batch a false date](moored-vessels-redate-a-late-batch.md)
- [`up` on a backup joined the live fleet](up-on-a-backup-joins-the-live-fleet.md)
