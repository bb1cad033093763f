# Replace skipped a heading that is a `navtitle` attribute

- **Found by** an independent tester of the editor and exports (a model).
- **Showed as** the chapter title "Pump P-40" after replacing P-40 by P-60.
- **Cause.** `PrintedReplacement` read only labels, texts and objects.
- **Fix.** It also changes that attribute where it is the printed title.
- **Test.** `PrintedReplacementTest`.
