# A new instruction between two subsections printed under "Approved"

- **Found by:** an independent tester (a model).
- **Symptom:** The only status on its sheet was that of the preceding subsection.
- **Cause:** A status was printed only below a heading.
- **Fix:** Where a section resumes, its heading and status are printed again if they differ from the last status.
- **Test:** `ApprovalDecisionsApiTest.contentAfterASubsectionHasTheStatusOfItsOwnSection`.
