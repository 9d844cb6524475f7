# A boot mends its ledger

One flipped bit in `ledger.db` cost a craft its whole disk, and one in the journal every later commit. An independent model that tested failing disks showed that this loses saved batches
when it befalls all three copies, even at different places. The aim was that damage should cost only what is damaged.

## Options

|Option|Result|
|---|---|
|A checksum for each record, and a core that takes a ledger with holes|This was the plan, and it gains little. A head is a whole and up to 32 advances, each a difference from the one before. A hole makes all later ones useless. If the lost commit had replaced the whole, new advances would follow an old one|
|Write each commit twice before its fsync|Every save would write a second page, and two pages side by side fail together|
|A second SQLite database|Each transaction is written twice, and the two need a rule for a crash between them|
|A dump of all records after each transaction|Its cost grows with the ledger, and pieces can fill megabytes|
|**A twin of the journal, and a parity of the database**|Chosen. The core sees the whole ledger or an old copy, as before, so no rule of replication changed|

The first four were reasoned about, and not built.

## The rules

- A journal's twin gets each commit after its fsync, without the padding. So it holds nothing that was not durable, and needs no fsync of its own. A reading takes each commit from the journal if that is sound, and else from the twin.
  It fills the twin's gaps. If both are sound and differ, the twin is of another copy of the folder, and is cut there.
- After each transaction and each opening, `ledger.parity` gets a checksum of each page, and the XOR of every 32nd. A damaged database is rebuilt if no stripe has lost two pages. The seal then checks the result, and the canary its age.
- The bytes that go into a parity are first held against the records in memory, and a difference has the ledger written anew. The first version lacked that.
  An independent model that tested it let a cold page rot under a running craft, and the next parity took the damage in.
- A database that is missing or empty is a lost disk, as before. Nothing says that it was damaged.

## Results and costs

Of 300 seeded flips and cuts of a database, over 50 were lost disks. None is now. Forty crashes in a row, each with a cut or 9 kB of zeros in the journal or its twin, lose no commit.

A journal's commits reach the flash twice, the second time unpadded and in bulk. The twins take at most as much room as the journals. Each transaction checks the whole database from the cache, with twice its size in memory, and writes up to 128 KiB more.
No save waits for another fsync. A craft has four more files open.

After a power cut the twin can lack its last half minute, and the parity its last transaction. Damage there costs what it did before.
