# Damage that stopped a craft for good, or ended it

An independent model that tested disks found two cases. With one sector of the journal answering EIO, a craft never started. With its database damaged while it ran, it ended.

Only wrong content counted as damage, and only at the start. Now a journal or database that cannot be read is damage too, as is SQLite's "too big",
which a flipped length gives. The journal's files are set aside with the database. They are renamed and not deleted, so that the bad sector is not handed out again.
Damage that a running craft finds makes it start again in the same process, and the start sets the ledger aside. Going on from memory would have been quicker, but it is
a second way to recover, and a restart is always safe.

Two things were found on the way. A craft that `wakemap up` had forked would have restarted as the forking process, since it used the interpreter's first arguments.
And a checkpoint that failed on a full disk left its draft there, holding the last free space.

An EIO that would have passed now costs a roll call. The tests are `tests/node/test_damage.py`, and `test_a_journal_with_an_unreadable_sector_is_set_aside` in `tests/node/test_store.py`.
