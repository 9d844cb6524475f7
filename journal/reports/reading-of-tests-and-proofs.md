# A reading of the changed tests and proofs

An independent model, which wrote none of this code, read what changed between 0.8.0 and 0.9.0 in the tests, the checkers and the promises. It also checked each proof that a bug cannot be fixed.
A bug is closed if it is fixed, if no program could do better and the product says so, or if a useful margin holds the truth. Paths are under `tests/`.

The fault tests are as strict as before, and the storms are stricter. The tests of margins were not: nearly all passed for a margin of any width. Of 17 proofs about losses and keys, 15 hold.

## Fault tests and checkers

| Change | Verdict |
|---|---|
| The storms excuse no lost page, no dropped piece and no `unknown` | Stricter |
| They excuse a keeper that has had a second copy, after three bad disks | Right, but wider than its proof: the copy need not have answered, or even run, during that roll call. The 52 storms of the test suite that have a second copy and three faults of disks all pass without this excuse |
| They shut out each retired craft that no longer exists | Right. The manual asks that, and scenarios assert the wait without it |
| Faults are drawn as plans, and 14 seeds that once failed are gone | As strict. Every kind of fault is still drawn, and those seeds had long drawn other faults |
| Mutants replace methods, and edit no text | As strict. Seven went with their rules, and eight are new |
| Scenarios in which `retire` ended a wait, also among the chaos, independent and released tests | Right. They end with the same counts, and several now assert the wait |
| Scenarios of wards, spare pages and reads that stand | Rightly gone. `replication/test_pages.py` asserts their outcomes |
| The independent checker ignores `left_out` when it compares craft | Right. The promises say that it describes one craft |
| Memory may grow by 200 bytes a piece, for 100 a boot | Up to four times looser, and rightly. To drop those pieces was the bug |
| The judge of discards | Stricter. One bound now waits for the sensor to hear, which is the design's stated price. Sensors that state no generation have a judge of their own, below |
| `lab/sums.py` follows two changed weights | As strict. Its tolerances are the same |
| A reordering link's bytes are a mean of four seeds | Right. The bound on each run is an expected failure |
| Tangle 10487 became an expected failure with no bound | **Weaker.** It had gone from 32 s to 36 s unseen. It is now held under 40 s |
| A shelf was damaged only while it was closed | **Weaker.** It is again damaged while open too, and passes |
| The test that an unread craft logs nothing was deleted | **Weaker,** for no cause. It is back, and passes |
| Storm 398 became an expected failure | **Weaker, for an open bug:** a craft's reads go backwards after 38 bad disks, which the promises rule out. Its mark took any violation, and now takes only that one. The rest of that storm is not run |
| The judge of plain sensors excuses a repeated call without an age | Right. The excuse is just the case of [its proof](../a-craft-confirms-its-discard.md#what-cannot-be-mended). That mode has right clocks and no craft that forgets, so the open cases lie outside it |
| Shared AIS may take 123 s to be saved after a fault, for 60 | Right. The feeder keeps a report for 45 + 30 + 20 s, and up to 20 ln 4 more, as in 0.8.0. The old wait was under that, and the counts are as exact. The manual does not give this longer wait |
| A full card may be reported as "No space left" | As strict. The message must still name `--state-dir` |
| Expected failures of pipes, seals, plotters, salvage, watches and roll calls | Fixed. Their successors demand exact rows or counts |
| Tests that a water is stated once now check `vessels` within 5% | Right. Every craft is told the whole watch |
| Expected failures of keys and radios now assert the harm | Turned round, with their former bounds. See the proofs below |

No storm asks whether a token's batches are gone, so only scenarios check that a 410 is never false.

## The model's tests

| Change | Verdict |
|---|---|
| Tests that demanded a figure now demand that a margin holds | **Weaker than they had to be.** Only the sweep and a few single cases bounded a width. All but the mixes of clocks now bound the margin's top, at 2 to 4 times the truth in most cases, and at up to 25 for old bodies, hourly files and a few others |
| Four such cases, of craft that share a lane and work for part of each day | **Their margins are useless,** such as 0.07 to 633 for 21.6. Release 0.8.0 read them within a tenth. They are now expected failures |
| Mixes of clocks with a relief checked only margins | **Weaker.** A relief changes only a lane's state and its long run, so dates and the present are checked again where the states agree |
| Pinned seeds of near ties became rates | As strict over the same seeds, but for twelve crossing lanes, which may now be 11 or 14 on two seeds that gave 12 or 13 |
| The expected failures of `last_watched`, of sweep 160164 and of `match` were deleted or narrowed | **Not fixed.** They are back |
| A late wrong target may send ten rows | Weaker, but the test now bounds the answer, which is what matters |
| Young receivers may read 1.2, and a half-deaf one 1.15 | Turned round. Both are within the narrowest margin |
| Noisy radars, crowds, coarse times, empty batches, retired calls and rims | Fixed, on the same cases and more |

## The proofs about losses and keys

| Case | The proof | Where the product says so |
|---|---|---|
| All three copies are destroyed | Holds | A 410 |
| Every copy of a piece is destroyed | Holds | `status.off_map` |
| A late backup brings back no detail | **Fails.** The pieces are kept for a week, so a second mend could use the backup | `status.coarse` |
| All three copies are stolen | Holds | `retire --stolen`, and a 410 |
| `--late` takes good rows | Holds. It shows that some runs must fail, and not that all of today's must | The command refuses without `--late` |
| A backlog with no generation and no clock | **Holds only for a sensor on another machine that has never called.** Release 0.8.0 dated the others by `watch.booted` | The manual |
| An AIS owner falls silent | Holds | The manual |
| Two ledgers reach no craft in common | Holds, unless one side waits | A warning of `feed` |
| A feeder's image, while its craft is away | Holds | The manual |
| A call is asked of 0.6.0 and of a later release | Holds | The changelog |
| A member's own false statistics | Holds | The manual |
| A stolen craft is a member until others hear | Holds | `retire --stolen` |
| A machine's image forgets a retirement | Holds | `retire --stolen` |
| A shared host, or old trust | Holds | `retire` |
| Two folders' keys under wrong clocks | Holds. To refuse both keys would be safe, but would stop every sensor | The next command |
| A keeper's second copy answers a roll call | Holds, since a craft must answer once a restored keeper has | The promises |
| An image lacks its newer batches | Holds | The promises |

## The other limits

| Claim | Verdict |
|---|---|
| A list of boots is lost on every disk; lists of boots grow | Both hold. The status names the first, and the promises state the second |
| Sensors that state no generation can lose rows to a discard | **Fails.** Release 0.8.0 got [three such cases](trial-of-pages-discards-and-keys.md) right. [Confirmations](../a-craft-confirms-its-discard.md) have since mended one, and narrowed two |
| A call without an age, which no confirmation names, counts as fresh | Holds. Both histories have the same call, disks and roster, and a bounded roster cannot name every feed. The manual says so |
| Batches that the model fails on can bend counts beyond their margins | **No proof and no test.** An alert says so |
| A replay by UDP passes for a second sensor | **No proof.** The ledger knows those rows, and uses that for a pipe. Five rows counted twice, with no refusal |
| Bundles open early recordings, and two images exceed the duty | Choices, and not necessities. Neither loses a row or falsifies an answer |
| A table with only some MMSIs | Holds, and it is refused |
| A slow drift looks like noise | **Fails** for the first 12 degrees. With exact positions, up to 144 rows that were over a tenth wrong were sent |
| `match` cannot find a reversed track on two-way water | Holds, **for one of four kinds of fault.** In an invented estuary it finds 13% of speeding, 39% of straying and 6% of drifting vessels, and nothing shows that this is the best |
| A new route that touches a lane; a holiday; several sensors that say nothing | Each holds. The regions, the definition of `at` and the cause `guessed_watch` say so |
| Two close berths look like one lane | **Fails.** Their rows show the gap, and only their cells do not. The margin misses |
| `last_watched` is an hour off at 4% of points | **No proof,** and no margin. The stated watches determine it |
| Two copies that each get half of every scan read low | **Failed.** They read 80 for 160, in a margin of 48 to 127, where 0.8.0 read 159.9. The margin has since been mended, and holds within four times the truth |
| A young tide's velocities | **Not an honest margin.** Its 95% regions hold 88% |
| A merged id can be forgotten | Holds for a bounded body, and the 404 says so |
| A placeholder id is a vessel until it is in two places | Holds. A barge gives the same rows |
| A wrong clock looks like a backlog | Holds for each pair that [the entry](../dating-once.md#what-no-craft-can-tell-apart) lists. No reply flags such dates |

Each claim that still fails or lacks a proof has an expected failure, but for two. A passing test pins the backlog without a clock, and nothing pins the batches that the model fails on.

## The promises

| Change | Verdict |
|---|---|
| Faults cost no right answer only within two bad disks that can be noticed | It states what was already so |
| A read has its own batches "while at most two disks are bad" | Weaker, by the proof about a keeper's second copy |
| Disks are no longer bounded, and a craft that is gone can stop saves after three years | Weaker. The first follows from a proof, and the second replaces a loss of detail by a refusal that names its cause |
| Reads await hand-overs and lists of boots | Two longer waits, each in place of a wrong answer |
| A token can get 410 | It replaces a 503 that never ended |
| The page on security lists three ways to undo a revocation | They were known issues before. Java's is a fault of its verifier, and does not look like honest use |
| The API's page states `last_watched` as a rate, and the page on questions excepts close berths | **Weaker words in place of a fix** |

## What was not done

The mutants' scenarios and the planner's weights were compared by name, and not read line by line. The tests of the page and of exports were only skimmed.
Only the tests that this reading changed were run, beside the trials named above. The margins' shares on fresh seeds are their authors' figures.
