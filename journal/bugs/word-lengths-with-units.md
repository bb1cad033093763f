# Lengths of a Strict Open XML file were read as 0

- **Found by:** an independent tester (a model).
- **Symptom:** An exponent raised by "3pt" fused with its base, and content indented by "36pt" left its step.
- **Cause:** Three places parsed a length as an integer.
- **Fix:** One function parses every length. A raised word of any length is a script, and any other raised text is reported.
- **Test:** `WordPropertiesTest.runReadsTheSameInTextAndInAnEquation`, `WordConstructsTest.indentInAnyUnitKeepsContentInItsStep`.
