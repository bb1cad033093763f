# An undone table command ended an approval

- **Found by:** an independent tester (a model).
- **Symptom:** The table read as approved, and its status was "changed".
- **Cause:** The hash covered attributes that commands leave behind.
- **Fix:** It omits those whose effect the grid line states. A hash with them still counts.
- **Test:** `ApprovalDecisionsApiTest.undoneRowMoveKeepsTheApproval`.
