# A rule of format 5 changed the text of a release of format 4

- **Found by:** a developer (a model), who suspected it, and a reviewer (a model), who reproduced it. No released version has the fault.
- **Symptom:** Ben reverts Ann's deletion of a word, while she undoes it, restarts and redoes it. 0.4.0 shows "Vent line.", but the rules of format 4 gave "Vent the line.". A release that is rebuilt from the history then has another hash.
- **Cause:** Formats 4 and 5 share `SupersededBranches`, and [the rule for a disputed restoration](redo-after-restart-cancels-restored-text.md) did not test the format.
- **Fix:** It applies from format 5 on.
- **Test:** `FormatFourReleaseTest`, whose expected values 0.4.0 confirms.
- **Other rules that were read:** JSON Lines has only the values of text, label and attribute conflicts. Slot records, `concurrent_undo`, arrivals under hull marks and the typists of sides change none of those. Reused ranges and the order of lifetimes test the format. Pruning and retractions changed only what an edit writes.
