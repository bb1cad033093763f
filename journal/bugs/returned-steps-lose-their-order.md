# Steps that returned to earlier positions one by one lost their order

- **Found by:** an independent tester (a model), twice.
- **Symptom:** Two people move the same three steps. "Use this" on the hidden side shows them reversed, with no conflict. History's "Move it back here" does the same unless the first step returns first.
- **Cause:** Both compared the earlier key with the present keys of the siblings, and then created a new key. The new key of a step that had returned could lie on either side of the next step's earlier key.
- **Fix:** The node gets the earlier key itself, as in an undo or a restore, so the order of the requests does not matter. The disagreement of two reviewers had relied on the new key to close; a later choice that writes the position now closes it.
- **Not changed:** A key that is anchored to a split which has been undone since is still renewed, with a `changed_order` conflict.
- **Test:** `ReturnedRunPropertiesTest`, `OppositeChoiceTest.overriddenDismissalCanBeChosen`.
