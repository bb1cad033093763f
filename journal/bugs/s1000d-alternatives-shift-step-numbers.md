# S1000D alternatives shift step numbers

Found by an independent tester of the clients (a model). Alternatives of a step had no number, so later steps had one
too low. `footnoteRef` read "[footnote ref]".

**Cause.** Neither had a rule.

**Fix.** Alternatives share one number, and the reference has that of its footnote.

**Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`.
