# Replacing a typeset fraction made an exponent

- **Found by:** an independent tester (a model).
- **Symptom:** 1½ became 1 to the power of 0.5.
- **Cause:** New text takes the marks of the first old character, here the numerator.
- **Fix:** Unless the replacement keeps a number in the position of a numerator or leading superscript, it goes on the baseline. Where that would fuse it with a number, as in 1½, or lose a mark, the occurrence does not match.
- **Test:** `PrintedReplacementTest.replacementRaisesNoTextInPlaceOfAFractionOrPrefix`.
