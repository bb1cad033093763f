# The final check of 0.5.0

Unless a row says otherwise, the checks ran on `bce30093`, on one machine with a load average of 30 to 90. That is the final product code. A later [change to undo](bugs/reused-key-misleads-undo.md) was withdrawn; `c477162d` still had it.

| Check | Result |
| --- | --- |
| Simulator, `--seed 84000000 --seeds 100000` | None failed. The slowest convergence took 6.4 s. |
| `bin/keel-plant-bugs`, on `396166d0` | All 12 are caught. |
| Independent testers' scripts against 0.4.0 | All 164 that failed on it pass, and so do the 263 that passed. The five for aged manuals were not run again; one of them had failed. |
| Their 100 scripts against builds of 0.5.0, on `c477162d` | 91 passed, one of them only by the withdrawn change. So 9 fail as [known issues](../docs/known-issues.md). The set-up of one, which needs a link to end before the history arrives, failed twice; it had passed on `387ae2fc`. One of the 91 passed only at its second run, after an error in its first. |
| `bin/keel demo` from a fresh clone | It served the editor. |
| [Fault runs](fault-runs-0.5.0.md) | 30 peers pass on an idle machine, but not on a busy one. 1,000 peers and the aged manual **fail.** |

**The testers have not run dry.** Each of the last eight, all models, found at least two new bugs, 50 in all. 16 of those were regressions of this release's fixes.

## The record of clients' requests

An independent tester (a model) wrote a checker for 138 of the 561 listed promises, many of them only in part. It drives four groups of five peers through kills, power losses, full disks, partitions, restores and an upgrade.
Its one run on the final code had 32,458 acknowledged edits and 88 faults. No edit was lost, and no export differed. It reported **three violations,** which were not reproduced:

- Twice, a start during the upgrade was refused, since another process had the directory. The log shows more starts than that fault makes, so the checker probably started the peer twice.
- Once, after a record was destroyed in a log and its mirror, `keel salvage` listed no waiting edit, although the checker had cut that peer off. The edit was merged after the next start. The cause is not known.

## Importers on variants of their files

A tool saved one file of each format in 20 or more ways, on `3f73c9e1`, and reported no crash. DocBook and DITA gave the expected result for 18 of 20, S1000D for 10 of 20, and JSON Lines for 23 of 46, with 11 refusals that name the line.
Two S1000D results differed without a warning, in a hash of the text that the variant had changed. The other differences were not examined, and Word files were not varied.

## Intention checker

50,000 histories of each workload with each clock, from seed 7,000,000. The text workloads ran on `6465f524`, before the last changes to undo. `hot_paragraph` ran only 3,000, since 50,000 take ten hours of CPU time.

| Workload | Live | Offline | Violations |
| --- | --- | --- | --- |
| `conditions` | 3 | 3 | Two words got a mark **silently**; an undone restore was visible. |
| `typed_conditions` | 6 | 6 | Five words got or lost a mark **silently**; a restore was not undone. |
| `exponents` | 4 | 3 | [An exponent changed](bugs/exponent-changes-beside-a-conflict.md), twice **silently**. |
| `traced_characters`; `surrogate_pairs` | 6; 6 | 7; 6 | A side had a wrong word. Once an erased character returned **silently**, after 110 undone deletions. |
| `traced_words` | 3 | 2 | A doubled word; words that returned beside a conflict; a second space. |
| `live_typing` | 23 | 0 | A garbled sentence, at the rate of the known issue with three typists. |
| `sentences` | 1 | 2 | A side had a sentence that nobody wrote. |
| `structure`; `nesting` | 3; 3 | 3; 3 | A restore was not undone at once. |
| `tables`; `spans` | 1; 2 | 1; 2 | An undo spread or removed a merged value. |
| The other ten | 0 | 0 | |

The seven silent changes of hull marks were not diagnosed, and no fix was tried for any of these. Each kind has an expected failure.
The 13 seeds of `exponents`, `structure`, `tables`, `spans` and the new kinds of the traced workloads that were replayed on `3f73c9e1` fail there too.
