# The archive of an edited DITA manual read differently

- **Found by** an independent tester of the clients (a model), as a lead. A developer (a model) imported the archives of 900
  manuals with 4 to 30 random edits from `DitaValidityTest`; 119 failed or differed in their words.
- **Showed as** an archive that could not be imported after a topic was deleted; a prolog in print; "[missing]" for a valid
  cross-reference.
- **Cause.** A relationship table kept the path of the deleted topic. The repair flattened a second or late prolog, and dropped
  the id of each element that it flattened.
- **Fix.** Such an entry loses its `href`, misplaced metadata becomes `data`, and an empty `ph` keeps the id that Keel generated.
- **Test.** `ArchiveRoundTripTest`.
- **Cost and limits.** The random comparison was not repeated after the fix, and is no test, because valid DITA cannot keep every
  structure: a reference to a repaired element is worded by its new form or its section. A key or content reference to a deleted
  topic still needs `--allow-missing`, and one to the imported id of a flattened element reads "[missing]".
