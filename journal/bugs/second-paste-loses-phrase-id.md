# A paste after an undone paste lost the id of a phrase

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** "[missing: ...]" in each reuse of a phrase after cut, paste, undo and paste.
- **Cause.** The first paste ended the cut, so the second was a copy without ids.
- **Fix.** The tab remembers the pasted cut. A later paste keeps each id that the page lacks, if the page has the origins and
  the earlier targets. Otherwise the id may be in use elsewhere, and the paste is still a copy.
- **Test.** `imported-markup.spec.ts`, "a paste after an undone paste moves a reused phrase".
