# A hull's own value changed under an approval

- **Found by:** an independent tester (a model).
- **Symptom:** The key `torque` was 60 Nm for H-102. An author made it 95, and that hull's release printed it as approved.
- **Cause:** The hash read the unfiltered presentation, and the export that of the hull.
- **Fix:** `SectionReader` also reads a section with each hull's presenter, and hashes the lines that differ. [Design](../approvals-per-hull.md).
- **Test:** `ExportedApprovalTest`, seeded.
