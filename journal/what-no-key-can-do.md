# What no key can do

These are the security bugs that stay open, each with an argument that it must, or the attempt that failed. An independent model read them, and accepted those for K78's own statistics, K79, K80 and K84.
It objected that a command which sees clocks disagree could refuse to make a key, so the last word on two copies is not said.
Most have one form: two histories give a craft the same inputs, and the promises demand opposite things in them.

## A stolen craft's statistics (K78)

*Its own.* In one history, craft S saves a batch with two keepers in a partition, and is stolen and retired afterwards. In the other it is stolen and retired first, and the thief sends the same bytes.
The keepers have heard of neither, and have no clock that anybody trusts. A saved batch is never lost, so after the heal the fleet must count it in the first, and so does in the second. No signature helps, since the thief has the key. `discard` takes such rows off the map.

*Another craft's.* This part is not impossible, since origins could sign their steps. *Tried:* the model of 300 patrols on 300 kbit/s charged 64 bytes more for each usual step on the air, and nothing for leaps or cards.
The busiest channel was then offered 395 kbit/s, 56% of all copies were lost, and most batches did not reach every craft within the run (seed 11, once). So signatures need a wider radio than the brief's.
Mends and a retired craft's calls are written by other craft, which would need the right to sign for it. The same gap lets a member gossip an overheard save back to its origin, which then calls it saved. By its code, 0.6.0 did so too.
*Tried:* [an origin that ignores such gossip](patches/an-origin-awaits-its-marks.patch) while enough keepers are in reach. It refused the first frame, and believed a repeat after 1.75 s.
The lie does harm only once the keepers are gone, and the liar is then the origin's relay, whose word it must take. Closing that takes the third holder's mark across the relay, and so certificates over two hops.
Frames under a false name add nothing to these powers.

Expected failures: `test_what_a_stolen_craft_says_after_its_retirement_reaches_no_craft_that_has_heard`, `test_a_member_cannot_gossip_a_save_back_to_its_origin`, `test_a_frame_under_another_members_name_is_refused`.

## A whole machine from before a retirement (K79)

It has the same bits as a craft that was off since that day, or was moved to a new machine. That one must work with the craft which it then meets, with no administrator in reach. So the restored one does too, until it meets one that knows.
[A restore of data and bundle alone is mended](bugs/restore-forgets-a-retirement.md).

## A bundle reads the radio (K80)

A craft with a lost disk has only its bundle, and must be let in with no command. Whoever finds that bundle sends the same packets, and gets the key and the whole map. So no change of keys keeps it out before its craft is retired.

Keys that change by the hour would protect earlier *recordings*. That is possible. Summaries are cumulative, so the finder gains from a recording only when they grew.
Each change splits a line of eight slow radios for [6 to 15 s](meeting-on-a-radio.md), and every craft that was off would need a key before it could be understood. Expected failure: `test_a_bundle_opens_no_recording`.

*Tried:* the least of that, [a first key that is drawn](patches/a-first-key-that-is-drawn.patch) as after a retirement. Real cores and ciphers ran on a modelled grid, with collisions and 10% more loss, for two seeds.

| Until a new fleet is ready under one key | From the bundle | Drawn |
|---|---|---|
| 100 craft on 300 kbit/s | 14 and 21 s, 4 to 5 kB each | 27 and 30 s, 21 to 23 kB |
| 36 craft on 64 kbit/s | 25 and 31 s | Not in 300 s |

The lead is a first key in the data folders, from which each later one follows by a hash. A craft that was off could then catch up without a hello. Folders that start empty would still jam, and flash does not erase the old keys.

## A recording draws answers (K82)

[One under an ended key no longer does](bugs/recording-draws-questions.md). Under the present key, the first frame of a boot that has ended has the same bytes as it had when that boot began. A craft that was off then, and has no clock, cannot tell the two.
It must answer the live one, or no craft would ever be met, and so it answers the recording. That costs 6 or 7 bytes in a frame that goes anyway. Under a tight duty it also hurries a few beats, at a bounded rate.
Expected failure: `test_a_recording_under_the_present_key_draws_no_greeting`. Hellos are still drawn by a rival key that lost, and from an added craft, which may be nobody's to ask.

## Two copies of the folder, and no right clock

Two copies each make a key and drop the others, and neither hears of the other. Unless it is known which clocks are right, the two orders of events can give the same two rosters. So no rule always keeps the later key.
Dropping both would be safe, and would stop every sensor also when the clocks are right. [The craft's clocks now vote](bugs/slow-clock-keeps-leaked-key.md).

## Java with `ca.pem`, and a client that knows only the thief (K84)

Java takes only the name and key of an authority. A craft that has not heard of a retirement shows a certificate under the same name and key as the stolen one, and must be trusted. So no authority's certificate accepts one and refuses the other,
and a new authority at each retirement would refuse both. Only a list of the craft's own certificates can, which `java.p12` is. Expected failure: `test_java_that_is_given_ca_pem_refuses_a_retired_craft`.

A client with an old file that reaches only the stolen craft gets the same bytes as before the theft. Certificates that expire would bound that, but clocks may be unset, and an island must answer for any time.

## GnuTLS and an old certificate (K85)

A craft of an earlier release that was named as its host has that one DNS name, and its heir has it too. So no limit on DNS names or addresses refuses only the first. A limit on subjects does, and GnuTLS then refuses every craft.

*Tried:* exclude the DNS name, and append the heir's own certificate to `ca.pem`. wget, curl and Python then trusted the other craft and refused the retired one, but all three refused the heir too. That is worse for all but GnuTLS.
`wakemap move` of the heir to another name ends the conflict.
