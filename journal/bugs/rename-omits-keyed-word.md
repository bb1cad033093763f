# F2 fused a new title with its keyed word

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "Signing in" became "Signing inPumpView".
- **Cause:** The field showed only the stored label.
- **Fix:** A row says whether its title has generated words. The outline then refers the user to the page, which shows them.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
