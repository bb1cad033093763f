# The XML export turned a misplaced DITA table into paragraphs

- **Found by** an independent tester of the clients (a model).
- **Showed as** loose values without the empty cells, after a properties table was pasted into a section.
- **Cause.** The repair replaced a table that its parent rejects by its content.
- **Fix.** A properties or choice table becomes a `simpletable`, and a table in a cell is put into a paragraph.
- **Test.** `RepairedMeaningTest.misplacedTableKeepsItsColumns`.
