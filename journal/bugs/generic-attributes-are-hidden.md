# Generic attributes are hidden

Found by an independent tester of the clients (a model). `frame="42"` and `class="300"` of a valve were not printed.

**Cause.** The technical attributes of the known vocabularies applied to all.

**Fix.** They do not apply to an unknown element of an unknown vocabulary.

**Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`.
