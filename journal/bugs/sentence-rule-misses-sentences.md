# The sentence rule missed abbreviations, long sentences and other digits

- **Found by:** an independent tester (a model).
- **Symptom:** "Use 6 bolts incl. Nord-Lock washers at 65 Nm." combined two changes with no conflict; so did a sentence of 900 characters and one with Arabic-Indic digits.
- **Cause:** A lowercase word with a stop before a capitalized one ended a sentence, a merge read 256 characters on each side of a change, and only Western digits counted.
- **Fix:** A list of common abbreviations, 1,024 characters, and the digits of 16 more scripts, in Java and in Lean. An abbreviation outside the list still ends a sentence: no shape tells it from a word.
- **Later:** "galv. Steel" and "stbd. Valve" still combined. A lowercase word now also counts as an abbreviation if it ends with j, q or v, or has three or four letters and no vowel, except for units such as "rpm". The list has 40 more entries.
- **Still open:** "press. Steel" and "oil. Add" have the same shape, and "press" is both a word and an abbreviation. The merge rules require a conflict across the first, and forbid one across the second, so no rule on the text alone can keep both.
  Ending a sentence only after a listed *word* was not built: in third-party manuals, 3,946 lowercase words of 1,259 kinds had a stop before a capitalized word. Of those that are short or have such a shape, only "vs" and "etc" were abbreviations.
- **Test:** `SentenceMergeTest`.
- **Cost:** An independent tester (a model) showed that whole words ("gulv", "aktiv") and unlisted units ("ltr") have these shapes too. Changes on their two sides are then a needless, listed conflict. That stays: no list of such words is complete, and the opposite error combines two values silently.
