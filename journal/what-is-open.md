# What is open after 0.7.0

This is the working list for whoever carries on. [Known issues](../docs/known-issues.md) has the open bugs; this page adds the order, the leads,
and what has not been run. Delete each line as it is done.

## Patches that await a whole CI

| Patch | What it does | Still to do |
|---|---|---|
| [Patrols and power cuts](patches/patrols-and-power-cuts.patch) | 300 real patrols reach 60 to 62 kbit/s and 10.5 s. A modelled power cut takes 33 s. It mends the slow change of key, tangle 88433 and the overloaded bridge | Mutants, `chaos/test_limits.py`, fresh storms, and a second reader for its kinder ageing |
| [Fewer rules of saving](patches/fewer-rules-of-saving.patch) | It removes 88 lines, and `status` names a waiting fork | Every test, since its last merge |
| [Clients among patrols](patches/clients-among-patrols.patch) | It is the independent check for moving craft | Run it with 300. On radios, the checker takes `on_air` of `/v1/status` for a shared answer. The manual lacks that field |
| [Early rows lose the choice](patches/early-rows-lose-the-choice.patch), and [a test](patches/a-test-of-crowded-lanes.patch) | Radars without ids read 0.87 of the truth, for 0.80 | Try a wider gate, and score every world |

## Wrong answers that have a fix left to try

No speed work has begun, because of these. [Its plan](reads-from-a-sheet.md) is ready.

- [A radar without ids counts too few vessels](bugs/radar-counts-too-few.md).
- One mix of wrong clocks in thirty is misread. Mix 117448 passed before the last rules. One lead is at the end of [dating once](dating-once.md).
- One real `overlap` fleet had 1.67 times a central counter's error, for a goal of 1.5. That is untraced.

78 of 87 worlds are exact, for a goal of 80, and [a dozen more designs](swaps-and-slices.md) gained nothing.

## Untraced

- The outside script `duty_cycle` saved 45 and 46 of 300 on busy cores, and 299 once. Before the duty's account was kept on disk, it saved 261 to 272. Saved airtime may overrun that radio's bursts.
- `client/test_window.py`'s test of one slow save timed out in one CI run of two. Its mock refuses a call that is 0.1 s out of turn, which a busy machine may cause.
- In `chaos restarts` on radios, with a draft of the first patch, a disk grew by 97% in the second half.
- Scoring New York's next half hour had not ended after 17 minutes on a busy machine, where 0.6.0 took three.
- Storm 84539 failed once on a draft, and on no commit that was tried since.

## Not run on the final code

- The independent check of 300 moving craft, a newcomer's trial of the rewritten guide, and any benchmark of 300 or 1,000 craft.
- 2,000 fresh storms: `python -m wakemap.lab.dst --seed 94000-95999` takes 70 core-minutes. 1,600 ran on three drafts, and the one that failed is mended.
- The outside scripts at one commit. `saved stuck`, `answers` and `feed found` each passed on a late draft.
- The main job, from a wheel and from git, and the README's commands on two cores.
- Five runs of the newest fleet tests on a busy machine, and a second reading of the tests that changed last.
- `python tests/released/record.py 0.7.0`, which must be run before a format next changes.

Fresh seeds begin at 120000 for worlds, and at 102000 for storms beyond those above.

## Sizes

| | Now | Aim |
|---|---|---|
| Lines outside `lab/`, after 1,100 were moved into it | About 47,500 | 39,000 |
| `model/` | About 10,870 | 8,912 |
| `replication/saving/`; the aim allows for 90 lines that only moved | About 2,510 | 2,412 |
| Lines cut from the feeder | 834 | 1,000 |
| Words in `docs/`, after 16,000 were moved to `details/` | About 14,100 | 12,000 |

Several searches found almost no dead or repeated code, so only features are left to remove.
