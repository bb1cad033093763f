# A hidden side kept the first key of a word

- **Found by:** `random-typists.spec.ts`, seeds from 3200.
- **Symptom:** After "M " and then "8" before its space, beside a conflict, the hidden side began with "M".
- **Cause:** `SideRanges` took a word for finished unless its author's latest character was inside it, and copied it into the sides before the change.
- **Fix:** An insertion before the author's latest character, a space, also continues the word.
- **Test:** `LiveTypingTest.wordThatIsExtendedBeforeItsSpaceLeavesNoPartInASide`.
