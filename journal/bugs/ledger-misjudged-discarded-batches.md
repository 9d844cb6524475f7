# A craft misjudged which of a ledger's batches were discarded

An independent model that tested the operator's tools found three cases.

| Case | What it showed | Cause | Now |
|---|---|---|---|
| 0.7.0 discards, and then feeds a file. After an upgrade and a restore, the file is fed again | All 3,600 good rows went to `other`. 0.7.0 itself was right | Hours that are not watched passed for a discard, though every lost batch has those | A lost batch is learned, if an earlier release both fed and discarded |
| The craft and the folder are restored, and a new discard is given | 30 vessels read 54,073, since the next file stated no watch | The ledger knew a discard by its number, and numbers start over | It knows the date too |
| A file of 0.7.0 is discarded, and another is fed for those hours in other water | A zone read 0 for 26 | Hours that are watched passed for the first file's | A batch of a boot that had ended by the discard is discarded, whatever is watched |

After `--late`, a discard names no boot, so the third case can still happen then.

**Test.** `tests/node/test_discarded_watches.py`.
