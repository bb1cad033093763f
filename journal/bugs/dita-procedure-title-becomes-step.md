# DITA procedure title becomes step

Found by an independent formats tester (a model). The title or leading warning of a procedure was exported as step 1.

**Cause.** The repair found no next item, as steps were not yet renamed.

**Fix.** It renames all items first.

**Test.** `FlatteningTest.titleAndWarningOfAProcedureAreNoSteps`.
