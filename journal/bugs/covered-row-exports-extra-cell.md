# A row that spans covered got an entry beyond the last column

- **Found by** an independent tester of the clients (a model).
- **Showed as** a third entry in a table of two columns, in XML.
- **Cause.** The repair added the entry that a row requires.
- **Fix.** `TableGrids` omits the row and shortens the spans, unless the row has an id.
- **Test.** `TableModelTest.rowThatSpansCoverIsOmittedFromXml`.
