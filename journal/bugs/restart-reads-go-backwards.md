# Reads went backwards after a restart

An independent model that tested whole fleets killed one craft, with its disk intact, and restarted it beside a craft that was behind. Its
reads went from 61 batches to 1. After a power cut with a stream's holders off they went from 51 to 1, and the old token got 503. A read after a
restart could also lack an event of `/v1/watch`, which the manual excused.

Other craft's summaries reached the disk only in the checkpoint, minutes apart. On radios the steps in between were also logged, but two seconds late,
in a ring that could overwrite what no checkpoint had.

## The rule

An answer or event goes out only once a boot from this disk would know all that it shows.

| Option | Judgement |
|---|---|
| Store only the counts that were answered, and refuse reads until the replica reaches them | Safe, and a page a read. But after a power cut with a quarter off, some stream's holders are nearly always absent, so every craft that had been read would refuse |
| Store each changed summary before each answer | A day-old fleet has about 300 changed summaries a second, and they would be packed on the loop |
| Log steps always, as radios do | 1.2 GB a day more on every craft, though most are never read |
| **Log steps while the craft is being read** | Chosen |

The first read waits for a checkpoint, which is packed in a thread. From then on the steps are logged, and a read waits only for the record that has
its snapshot, while the map is being fused. Reads that share a snapshot share the record. Two minutes after the last read the log stops. That is a *gap*,
and the next read takes a checkpoint again. A disk that is stuck makes the same gap, which bounds the memory. Records are deleted by the checkpoint that has them,
and 65,536 steps force one, which bounds a boot.

## What it costs

- A read of anything new waits for an fsync, and so does each event. A craft that is watched writes a page for each event.
- A craft whose disk is full, or takes over 4 s, refuses reads of anything new, and says why. It used to answer from memory. Answering, and marking the disk
  as doubtful by deleting a file, was considered. The boot after it would need every craft to be up, and would still not be exact.

## Tests, and a wrong guess

`tests/replication/models/heard.pml` has the rule, with four removals. Its first form failed: it held the log as a set of steps, so deleting an earlier boot's
record also deleted a new record of the same steps. The code has a key for each record, and was right.

`tests/replication/test_heard.py` crashes a simulated craft among reads, slow checkpoints and a full disk, and catches four removals.
`tests/node/test_never_backwards.py` kills a real one after a status, a map read and an event.
