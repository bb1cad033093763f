# Replacing a typeset fraction made an exponent

- **Found by:** an independent tester (a model).
- **Symptom:** 1½ became 1 to the power of 0.5.
- **Cause:** New text takes the marks of the first old character, here the numerator.
- **Fix:** An occurrence with a numerator or a leading superscript matches only if the replacement keeps a number in that position.
- **Test:** `PrintedReplacementTest.replacementRaisesNoTextInPlaceOfAFractionOrPrefix`.
