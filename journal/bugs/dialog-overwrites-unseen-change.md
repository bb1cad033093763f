# A dialog's request overwrote a change that arrived while it was open

- **Found by:** an independent tester (a model).
- **Symptom:** A hull mark replaced a colleague's with no conflict. A proposal of 45 for 40 was applied to their 400, and gave 450.
- **Cause:** Neither request named what its user had seen.
- **Fix:** The marking sends `previous` and `baseVersion`, and the comment its `revision`.
- **Test:** `dialog-base.spec.ts`.
