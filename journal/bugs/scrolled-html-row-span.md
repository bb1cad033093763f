# A scrolled HTML table showed values under the wrong column

- **Found by:** an independent tester (a model).
- **Symptom:** Once the cell with a `rowspan` had left the window, the rows that it covered moved one column to the left.
- **Cause:** `PageView` extended a window to the start of a span only for `row`, not for `tr`.
- **Fix:** It does so for both, and counts an HTML cell by its `colspan`.
- **Test:** `long-lists.spec.ts`.
