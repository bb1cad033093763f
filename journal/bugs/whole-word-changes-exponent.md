# Whole words changed part of a number with a signed exponent

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** 6 by 8 and 10 by 12 turned 10⁻⁶ into 12⁻⁸, and 1.5E-6 into 1.5E-8. Search for 10⁶ missed a marked exponent.
- **Cause:** The sign counted as the edge of a word. A marked exponent is searched as 10^6, and the query was folded to 106.
- **Fix:** The sign of an exponent belongs to its number. Superscript digits in a query also match after "^".
- **Test:** `PrintedTextApiTest.wholeWordsExcludePartsOfANumberWithASignedExponent` and
  `searchFindsAMarkedExponentByItsSuperscriptCharacters`.
