# The sentence rule missed abbreviations, long sentences and other digits

- **Found by:** an independent tester (a model).
- **Symptom:** "Use 6 bolts incl. Nord-Lock washers at 65 Nm." combined two changes with no conflict; so did a sentence of 900 characters and one with Arabic-Indic digits.
- **Cause:** A lowercase word with a stop before a capitalized one ended a sentence, a merge read 256 characters on each side of a change, and only Western digits counted.
- **Fix:** A list of common abbreviations, 1,024 characters, and the digits of 16 more scripts, in Java and in Lean. An abbreviation outside the list still ends a sentence: no shape tells it from a word.
- **Test:** `SentenceMergeTest`.
