# Items lost the condition of their list

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** After Shift+Tab, or a paste into another list, the steps of `<ol product="tug">` applied to every product.
- **Cause:** Both commands dropped the list with its attributes.
- **Fix:** The items take over the list's conditions.
- **Test:** `imported-blocks.spec.ts`.
- **Later finds:** An independent tester of the fix (a model) found that an outdent made a following warning conditional. Another found that it dropped the parent item's condition,
  which the following substeps and warnings lost too (`outdent.spec.ts`).
- **Failed attempt:** Also taking over the parent item's condition made Tab and Shift+Tab add one. An item that leaves its parent leaves that condition.
- **Cost:** An outdent is refused, as a join is, if it would change the conditions of other text, or if two conditions have different values.
