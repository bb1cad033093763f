# A replacement matched stored characters, and not the printed text

- **Found by:** an independent API tester, a field tester and a tester of the clients (models).
- **Symptom:** "30 ±4" matched 304, and not the whole word 30. 1/2 inch became 1/3 inch. Footnotes kept the old value. Titles
  counted twice.
- **Cause:** `Replacement` read only the label and the characters, and knew only the point and comma as parts of a number.
- **Fix:** `PrintedReplacement` asks the presenter where generated words and exponents divide a text, searches the content of
  printed objects, and counts a title once. Numbers include fractions, signs and digit groups.
- **Test:** `PrintedTextApiTest`, and `ReplacementTest.wholeWordsExcludePartsOfFractionsAndGroupedNumbers`.
- **Cost and remainder:** Generated words, such as the unit of an S1000D quantity, cannot be part of a match.
