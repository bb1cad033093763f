# DTD default attribute is dropped

Found by an independent code reviewer (a model). A torque lost the unit that its DTD gave as a default.

**Cause.** Defaults were kept only from the internal subset.

**Fix.** All are kept, except the technical ones of a standard DTD.

**Test.** `SourceResolutionTest.defaultAttributeOfAnExternalDtdIsKept`.
