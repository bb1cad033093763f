# A reused number printed one side of a conflict, without a note

- **Found by** an independent tester of the editor and exports (a model).
- **Showed as** a plain "170" wherever `<ph id>150</ph>` was reused, after two people had changed it to 160 and 170.
- **Cause.** The note follows the disputed word, so it lay outside a phrase that ends with or in that word.
- **Fix.** `ConflictNotes` writes it inside each such phrase with an id, where other DITA tools find it too.
- **Test.** `ConflictExportTest.reusedPhraseStatesTheConflictOfItsValue`.
