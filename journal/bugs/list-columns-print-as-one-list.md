# A `simplelist` with several columns printed as one list

- **Found by** an independent tester of the clients (a model).
- **Showed as** "M8, M10, 25 Nm, 50 Nm", with nothing to say which torque belongs to which bolt.
- **Cause.** `columns` and `type` counted as technical attributes.
- **Fix.** `ListColumns` gives each member its row and column by the rules of DocBook, as generated words. A CSS grid was
  rejected, because search, Word and a list within a sentence would lose it.
- **Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`.
- **Cost and limits.** The members still stand one below the other.
