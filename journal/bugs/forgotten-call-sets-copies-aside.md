# Moved folders were set aside for a roll call that they had forgotten

Storm 300114 with `--moves` found it: a craft's read had 4 of its stream's 200 or so batches.

**Cause.** A disk remembers each craft's last eight roll calls, and two running copies make that many in seconds. The moved folders' only witness had an old image. They no longer knew the call
that had begun its life, and took that for proof that the fleet had gone on without them.

**Fix.** A craft's card names the calls that began its last eight lives. A copy that knows more lives than its witness is set aside only if those name another call for the witness's life.

We first kept a copy whose eight calls were full, and shared none with the witness's earlier ones. Storm 320122 broke that: a memory that was rebuilt is short, and old cards bring old calls back.

**Cost.** Up to 45 bytes on the card of a craft that has had many disks. A copy from a history that the fleet has left is kept too, if a craft had over eight more lives there. Only [eras](../a-restore-and-its-era.md) then guard against it.
Any bound on the memory leaves one of the two, and setting aside is the one that loses batches.

**Test.** `test_folders_that_forgot_their_witnesses_last_roll_call_are_not_set_aside`.
