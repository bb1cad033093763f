# Reviews showed a change under the wrong author, or under none

- **Found by:** an independent API tester (a model).
- **Symptom:** A run of typing included another author's change. A history lacked a concurrent title. `conflicts --by` found
  nothing during a history gap.
- **Cause:** The run was compared across all edits in between. A version had the merged label. An unknown author matched nobody.
- **Fix:** Both sides of a run have the edits of other sites. A version has the label and attributes that its edit wrote. A
  conflict with an unknown author is listed, with `complete` false.
- **Test:** `ReviewApiTest`, and `ReviewHistoryGapTest.authorFilterListsAConflictWhoseEditsAreMissing`. `RecoveryPropertiesTest`
  required the merged values in each version, which is the fault. It now requires the merged values with the conflict sides of
  that version's edit.
  `UpgradeTest` compares with histories that 0.1.0 recorded, and now allows a further version for a value that arrived hidden.
