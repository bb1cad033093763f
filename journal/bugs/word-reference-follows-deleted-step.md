# A Word reference to a deleted step named the next step

- **Found by:** an independent tester of imports and exports (a model).
- **How it showed:** After `--tracked-changes accept`, "Repeat step 2" linked to the step that followed the deleted one, with no warning.
- **Cause:** What remains of a paragraph whose mark is removed joins the next paragraph, and that included its bookmarks.
- **Fix:** A paragraph that is removed whole loses its bookmarks, so the import reports the reference as having no target.
  The first fix also dropped a bookmark that goes on over surviving text, which another tester (a model) found; such a bookmark stays.
- **Test:** `WordConstructsTest.referenceToARemovedStepNamesNoOtherStep`.
