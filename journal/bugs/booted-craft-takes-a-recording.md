# A craft that had booted took a recording (K81)

A model that reviewed the fleet key found it: 1,000 frames of 1,000 from an ended boot were taken. Only a window in memory kept replays out.

**Fix.** A boot counts once it has echoed a frame that the reader knows to be recent. That delays a cold start by about a beat, and a link that has never worked both ways carries nothing. See [Meeting on a radio](../meeting-on-a-radio.md).

**Test.** `test_a_craft_that_has_booted_takes_no_frame_from_before`.
