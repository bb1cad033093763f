# A chapter's rejection missed its subsections

- **Found by:** an independent tester (a model).
- **Symptom:** The rejected subsection stayed approved, and the unchanged chapter lost its approval.
- **Cause:** Only the top section got a rejection, with the hash of its own lines.
- **Fix:** Each changed or draft section gets one. An approved one gets at most a decision that records the reason and answers its requests.
- **Test:** `ApprovalDecisionsApiTest.rejectionOfAChapterAppliesToItsChangedSubsection`.
