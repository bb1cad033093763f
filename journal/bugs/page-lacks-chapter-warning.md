# The editable page lacked its chapter's warnings

- **Found by:** an independent tester (a model).
- **Symptom:** A section's steps were shown without the warning that its exports print before them.
- **Cause:** `GET /pages` never called `PrecedingWarnings`, and its view of the manual cuts long child lists.
- **Fix:** With `inheritedWarnings=true` the reply has them, found in the uncut manual and rendered as the export does. The page shows them above its title, and says if one has a conflict.
- **Test:** `InheritedWarningsApiTest` compares them with the read-only view on a random manual; `inherited-warnings.spec.ts`.
- **Cost:** The search reads all that precedes the section in its ancestors, on a worker if that is much. So the read after a key omits it, and a change of such a warning appears after a second.
