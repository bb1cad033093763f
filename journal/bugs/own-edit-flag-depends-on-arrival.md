# "You edited this" depended on the order of arrival

- **Found by:** an independent field tester (a model), by reading.
- **Symptom:** Changes did not flag a colleague's concurrent deletion of the reader's text if the reader's edit had arrived later.
- **Cause:** `UnreadEdits` took the storage order for the causal order.
- **Fix:** It does so only for the reader's edits on this device. One from another device counts as concurrent with every change.
- **Test:** `ReviewApiTest.concurrentChangeAffectsAReaderWhoseEditArrivedLater`.
- **Cost and limits:** A change that the reader saw before editing elsewhere is flagged too. Ignoring the order altogether was tried
  first, and counted a mistake that the reader had reverted.
