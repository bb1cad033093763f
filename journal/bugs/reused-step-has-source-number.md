# A reference in reused steps named another step

- **Found by** an independent tester of the clients (a model).
- **Showed as** "Repeat Step 1" for Step 3, and two footnotes [1] in one section.
- **Cause.** Reused content was numbered at its source.
- **Fix.** `ReusedNumbers` maps the number to the content reference, or to a sibling that reuses the target. A reused footnote
  stands in parentheses.
- **Test.** `ReuseTest.reusedStepsHaveTheNumbersOfTheirTask`.
- **Cost and limits.** The link still leads to the source.
