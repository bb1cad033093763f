# An XML export wrote a heading row after another row as paragraphs

- **Found by** an independent tester of the editor and exports (a model).
- **Showed as** a DITA `simpletable` without headings, followed by "Dry" and "Oiled".
- **Cause.** DITA allows the heading row only first, and the repair passed it out of the table.
- **Fix.** It becomes an ordinary row at its position, also in choice and property tables.
- **Test.** `RepairedMeaningTest.headingAfterAnotherRowStaysARow`.
