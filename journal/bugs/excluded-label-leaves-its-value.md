# A hull's copy had a value under another term or column

- **Found by:** an independent tester (a model).
- **Symptom:** An omitted term left its value under the previous one; in XML, an omitted `seg` or `member` shifted the later ones.
- **Cause:** The filter protected only the cells of tables.
- **Fix:** What labels other values stays with its mark. An omitted definition leaves a notice.
- **Test:** `WarningAndHullPropertiesTest`.
