# Text that Word shows in capitals was imported as typed

- **Found by:** an independent tester (a model).
- **Symptom:** "5 MW" became "5 mW".
- **Cause:** `caps` was ignored, and so were the default style and the rule that two styles cancel a toggle.
- **Fix:** The text becomes capitals, except µ, whose capital looks like M. Since the typed unit may be the intended one, a number with a lowercase unit is reported, also in small capitals.
- **Test:** `WordPropertiesTest.runReadsTheSameInTextAndInAnEquation`, `WordConstructsTest.formatThatMayChangeAValueIsReported`.
