# Conref hides conditions

Found by an independent formats tester (a model), and for the severity a tester of the clients (a model). Conditions and
deletion flags of a content reference were not shown, and its `type="danger"` printed as "Note".

**Cause.** Only the attributes of the target were read.

**Fix.** Those of the reference are worded too, and its `type` takes precedence.

**Test.** `ReuseTest.referenceShowsItsTargetAndConditions`.
