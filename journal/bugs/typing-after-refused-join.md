# Typing after a refused join doubled a step, or landed in another

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A join and more typing waited in the browser while a colleague put a step between the two. The first step then had a copy
  of the second, or what had been appended to it.
- **Cause:** The peer refused the join, but the later intents still named the first step and the joined text.
- **Fix:** `separateIntents` restates them against the paragraph that has their characters.
- **Regression:** An independent tester of the fix (a model) typed "; 5" before "0 bar" at the junction, which divided 50. Such an insertion now goes to the second step.
- **Test:** `seen-state.spec.ts`, "keys after a refused join …".
- **Later finds:** A developer (a model) found that a retyped first word of the second step went to the first, and that a split of the first took the substeps of the second. Both now stay with the second.
