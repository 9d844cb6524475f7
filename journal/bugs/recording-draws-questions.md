# A recording from between two retirements drew questions (K82)

A model that reviewed the fleet key found that an outsider could draw a hello from every craft in range. A craft knew an ended key only by holding it in memory, so after a boot it took such frames for those of a new key.

**Fix.** Each frame names its key's era, which is the number of retired craft, under the mask. That replaces the list of dropped keys. Keeping those on disk would have let its finder open the recordings.

**Cost.** One byte a frame. [What is left](../what-no-key-can-do.md#a-recording-draws-answers-k82).

**Test.** `test_a_recording_from_between_two_retirements_draws_no_question`.
