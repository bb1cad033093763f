# A continued list silently started at 1 in a DITA export

- **Found by** an independent tester of the editor and exports (a model), as a lead.
- **Showed as** step 1 in the XML export for the manual's step 3.
- **Cause.** DITA and S1000D have no attribute for a list's first number.
- **Fix.** A paragraph before the list states that number. Empty items before the first would have added steps that nobody wrote.
- **Test.** `RepairedMeaningTest.continuedDitaListStatesItsFirstNumber`.
