# Typing beside one replacement stopped the revert of others in the paragraph

- **Found by:** an independent tester of publishing (a model).
- **Symptom:** All three occurrences stayed, because each followed "the".
- **Cause:** `TextReverter` took splices with equal words on one side for keystrokes at one point.
- **Fix:** That rule no longer applies to two replacements, which overlap if they are at one point.
- **Test:** `RevertTest.revertsTheReplacementsThatAreNotBesideLaterTyping`.
