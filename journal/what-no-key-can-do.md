# What no key can do

These are the security bugs that stay open, each with an argument that it must, or the attempt that failed. An independent model read them, and accepted those for K78's own statistics, K79, K80 and K84.
It objected that a command which sees clocks disagree could refuse to make a key, so the last word on two copies is not said.
Most have one form: two histories give a craft the same inputs, and the promises demand opposite things in them.

## A stolen craft's statistics (K78)

*Its own.* In one history, craft S saves a batch with two keepers in a partition, and is stolen and retired afterwards. In the other it is stolen and retired first, and the thief sends the same bytes.
The keepers have heard of neither, and have no clock that anybody trusts. A saved batch is never lost, so after the heal the fleet must count it in the first, and so does in the second. No signature helps, since the thief has the key. `discard` takes such rows off the map.

*Another craft's.* This part is not impossible, and was not built. Origins could sign their steps. At 300 batches a second, 64 bytes each are 154 kbit/s on every channel, before any is relayed or repeated, and craft may use only three tenths of 300.
Mends and a retired craft's calls are written by other craft, which would need the right to sign for it. The same gap lets a member gossip an overheard save back to its origin, which then calls it saved. By its code, 0.6.0 did so too.
Closing that takes the keepers' signatures on each step, or an origin that waits for its own two marks wherever it needs no relay. The second is the cheaper lead.
Frames under a false name add nothing to these powers.

Expected failures: `test_what_a_stolen_craft_says_after_its_retirement_reaches_no_craft_that_has_heard`, `test_a_member_cannot_gossip_a_save_back_to_its_origin`, `test_a_frame_under_another_members_name_is_refused`.

## A whole machine from before a retirement (K79)

It has the same bits as a craft that was off since that day, or was moved to a new machine. That one must work with the craft which it then meets, with no administrator in reach. So the restored one does too, until it meets one that knows.
[A restore of data and bundle alone is mended](bugs/restore-forgets-a-retirement.md).

## A bundle reads the radio (K80)

A craft with a lost disk has only its bundle, and must be let in with no command. Whoever finds that bundle sends the same packets, and gets the key and the whole map. So no change of keys keeps it out before its craft is retired.

Keys that change by the hour would protect earlier *recordings*. That is possible, and was not built. Summaries are cumulative, so the finder gains from a recording only when they grew.
Each change splits a line of eight slow radios for [6 to 15 s](meeting-on-a-radio.md), and every craft that was off would need a key before it could be understood. Expected failure: `test_a_bundle_opens_no_recording`.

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
