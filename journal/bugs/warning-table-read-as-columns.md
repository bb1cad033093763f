# A table that lays out a warning was read as columns

- **Found by:** an independent tester (a model), who read the fixes of this release.
- **Symptom:** A hull filter omitted "WARNING | ADVARSEL" and the single row "Danger | hazard | precaution".
- **Cause:** The new rule for column headings took every bare word in a heading or first row for one.
- **Fix:** A heading row of one level, a banner in capitals and an only row are warnings.
- **Test:** `WordWarningsTest.tableIsRepeatedIfItLaysOutAWarning`.
