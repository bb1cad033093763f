# Items lost the condition of their list

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After Shift+Tab, or a paste into another list, the steps of `<ol product="tug">` applied to every product.
- **Cause:** Both commands dropped the list with its attributes.
- **Fix:** The items take over the list's conditions.
- **Test:** `imported-blocks.spec.ts`.
