# Moved folders were set aside for a roll call that they had forgotten

Storm 300114 with `--moves` found it: a craft's read had 4 of its stream's 200 or so batches.

**Cause.** A disk remembers each craft's last eight roll calls, and two running copies make that many in seconds. The moved folders' only witness had an old image. They no longer knew the call
that had begun its life, and took that for proof that the fleet had gone on without them.

**Fix.** A copy that knows more lives than its witness is kept if it may have forgotten: its eight calls are full, and none is among those that the witness heard earlier.

**Cost.** A copy from a history that the fleet has left is kept too, if that history had more lives, and eight calls since they parted. Only [eras](a-restore-and-its-era.md) then guard against it.
Any bound on the memory leaves one of the two, and setting aside is the one that loses batches.

**Test.** `test_folders_that_have_forgotten_their_witnesses_last_roll_call_are_not_set_aside`.
