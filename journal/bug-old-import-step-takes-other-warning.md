# A step of an earlier release's import showed another module's warning

- **Found by** a developer (a model), from the code.
- **Showed as** "Deck hazard" on a panel step that had been moved before the upgrade, or was copied.
- **Cause.** Such imports have no `keel-scope`, so the present position decided.
- **Fix.** `InitialScopes` derives the scope from the parents that the import gave the node, so no migration edits the manual. The
  page sends `copyScopes`, which the clipboard adds to a copy.
- **Test.** `SourceScopeTest.stepThatAnEarlierReleaseMovedKeepsItsWarning`, and "a copy keeps the warning" in
  `imported-markup.spec.ts`. An API client that inserts only the bare attributes sends the request for a new step
  which names the warning of its own module, so no peer can tell them apart (`copyKeepsTheWarningOfAStep…`, expected to fail).
- **Cost and limits.** A copy that an earlier release made has no record of its original, and keeps the warning of its new module.
  No fix is possible: where both modules have an equal step, a copy of either is the same stored edit. The tests
  `stepThatAnEarlierReleaseCopiedKeepsItsWarning` (expected to fail) and `…CopiedWithinItsModuleKeepsItsWarning` build equal
  states, and require different warnings.
