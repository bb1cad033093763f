# Three forms of imported markup printed as other values

- **Found by** an independent tester of the clients (a model).
- **Showed as** "Stage 125 Nm" across `<?Pub _newline?>`, shifted cells beside `rowspan="0"`, and a keyed value without the condition of its `keywords`.
- **Cause.** The presentation had no rule for them.
- **Fix.** It has one for each.
- **Test.** `RepairedMeaningTest.onlyABreakInstructionSeparatesNumbers`, `TableModelTest.rowSpanOfZeroEndsWithItsGroup`, `ApplicabilityTest.keyedValueHasTheConditionOfItsKeywordList`.
