# An outage counted as empty water where each craft had few vessels

An independent model that tested files and clocks found it. Five hours without rows gave 20 vessels at 3 craft, and 9.3 at 12. Each origin judges alone whether it saw its vessels leave, and with under three in
sight its rows end the same way in both cases.

**Fix.** A body lists its nine longest lulls, each with the vessels in sight as it began, in the tag of its stray component. The reader adds up those that begin together. If over half of the vessels that fell
silent in that hour did so at once, at three craft or more, and they are a quarter of the fleet's, that time was not watched. A lane that empties falls silent at one craft after another.

**Not built.** The origin could ask its replica as it resumes, and would then need no list. But a craft that is cut off, or is fed a file ahead of the others, sees the whole fleet stand still too.

**What cannot be told.** One craft that fails with two vessels in sight gives the rows of two vessels that switched off.

**Cost.** Up to 64 bytes of gossip when a lull ends that is among a stream's longest.

**Left.** An outage that has dropped off the lists. And the reverse: a busy lane that stops dead, with three vessels abreast at its end, is still taken for an outage.

**Test.** `tests/model/test_watching.py`, `test_an_outage_of_all_craft_is_not_watched_however_few_vessels_each_had` and the next.
