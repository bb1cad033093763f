# Line break fuses numbers

Found by an independent tester of the clients (a model). "Stage 1", a line break and "25 Nm" printed as "Stage 125 Nm".

**Cause.** `sbr` and `<?linebreak?>` had no text.

**Fix.** Both read as a space.

**Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`.
