# S1000D export keeps editor structure

Found by an independent formats tester (a model). S1000D had a warning between steps, `programlisting` and `link`.

**Cause.** No rule covered them.

**Fix.** The warning starts the next step, and the others become `verbatimText` and `externalPubRef`.

**Test.** `FlatteningTest.s1000dGetsItsOwnWarningsAndListings`.
