# A Word equation ignored the properties of its runs

- **Found by:** an independent tester (a model).
- **Symptom:** A struck 45 and a 50 became 4550, a µ of the Symbol font became m, and 10³ became 103.
- **Cause:** Equations had a second reader of runs, which took only their text.
- **Fix:** One reader serves text and equations. A power of a power gets parentheses, a line break stays, and a struck box is struck text.
- **Test:** `WordPropertiesTest.runReadsTheSameInTextAndInAnEquation`, `WordConstructsTest.equationFusesNoNumbers`.
