# Restoring a table's title moved its columns back

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** "Restore this version" on an earlier title also undid the later column commands.
- **Cause:** It restored the table's attributes, which hold the column order and which the version does not show.
- **Fix:** If both the title and the columns differ, it restores only the title.
- **Test:** `web/tests/shell/table-history.spec.ts`.
