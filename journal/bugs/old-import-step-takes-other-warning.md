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
- **Checked again for 0.4.0.** An insert stores the type, label, text, attributes and marks, with new ids (`InsertOperations.createNode`); neither the state nor
  the history has a source. The two tests above differ only in the node from which they read equal values, so no function of the stored data passes both.
  The API client's insert likewise equals that of a new step. Matching its text against other modules would be a guess, and wrong for a common step such as "Close the valve".
- **Confirmed by a second reader (a model),** for both tests: `Operation.Insert` has a parent, a position and a `NodeContent`, which has no id or source. A copy with `warningRefs="w"` is therefore the same edit as a new step that names
  its own module's warning. Keel gives no notice. It could tell that such a step was inserted after the import and that several modules define `w`, but that would also mark every correct step of this kind; it was not built.
- **Now reported.** A step that was inserted into a module without a scope, and whose id has other texts in other modules, shows its own module's text and up to three others, marked as uncertain.
  That includes correct steps, until an author sets the attribute again. Consecutive id counters were first taken as the sign of an import, but they also matched a copy that was made right after it.
  An initial order key is exact (`isCreatedWithParent`). `stepThatAnEarlierReleaseCopiedKeepsItsWarning` is still expected to fail.
- **Replaced tests.** `stepThatIsWrittenInMovedContent…` and `…CopiedWithinItsModule…` required the bare warning after such an insert. They now require the whole notice, with that warning first.
