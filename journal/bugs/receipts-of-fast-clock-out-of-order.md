# The receipts of a fast clock were kept in the wrong order

- **Found by:** an independent tester (a model).
- **Symptom:** An answer file did not make its writer a holder, and an older file replaced a newer confirmation.
- **Cause:** The time of a receipt from a file was limited to that of its import, and then compared with times of the writer.
- **Fix:** Receipts keep the time of their writer. One that is dated in the future yields to one with a past date and further edits, so a corrected clock still confirms.
- **Test:** `ReceiptTableTest.keepsTheLatestReceipt`.
