# The upgrade changed the approval statuses of a signed release

- **Found by:** an independent tester (a model).
- **Symptom:** A fully approved release of 0.4.0 printed "CHANGED SINCE APPROVAL" under 0.5.0.
- **Cause:** A release stores no statuses. They were derived with the lines of format 5, which have more inherited warnings, hull variants, and other words for a DITA key and around formats.
- **Fix:** A release of earlier rules is read with the lines, words and obstacles of format 4 (`ManualTree.predatesFormatFive`). The draft keeps the new ones, so it asks for the new approvals.
  Comparing with the approved lines in the history was rejected, since a status must not depend on the history.
  A second tester found that a new template for tolerances did the same, so later entries of `elements.properties` have a prefix, and an earlier release ignores them.
- **Test:** `ControlUpgradeTest.releaseKeepsItsApprovalStatuses`, on manuals that 0.4.0 wrote. `ProfileTest` fails on any change of the tables of format 4.
- **Cost:** Such a release also keeps an "Approved" that 0.4.0 printed wrongly.
