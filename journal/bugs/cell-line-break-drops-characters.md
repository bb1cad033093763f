# Shift+Enter in a cell dropped a typist's characters

- **Found by** an independent tester (a model).
- **Symptom.** "Torque to 1250 Nm" became "Torque to 12 Nm", with the side "MaxTorque to 125".
- **Cause.** The line break is three edits, which were published and merged one by one between the colleague's keys.
- **Fix.** [Bursts of typing](../typing-bursts.md): an edit is published only with the rest of its tab's queue, and waits for the colleague's burst.
- **Test.** `typing-bursts.spec.ts` has the cell, and `random-typists.spec.ts` the key in paragraphs.
