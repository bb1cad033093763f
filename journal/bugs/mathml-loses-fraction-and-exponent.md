# MathML loses fraction and exponent

Found by an independent formats tester (a model). ¾ read as "3 4", and √3 as "3".

**Cause.** MathML had no rules.

**Fix.** `elements.properties` gives it a linear form, with any prefix.

**Test.** `FlatteningTest.formulaReadsInLinearForm`.
