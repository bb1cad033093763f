# A warning in a numbered list changed under the approvals of the subsections that print it

- **Found by:** an independent tester (a model).
- **Symptom:** The site printed "Never exceed 100 bar" above "Approved".
- **Cause:** The hash and the exports had separate rules for which warnings a section inherits.
- **Fix:** Both use `Warnings.isWarning` and `Warnings.endsScope`. A warning in a procedure also counts for a subsection within that procedure.
- **Test:** `ExportedApprovalTest`, seeded.
