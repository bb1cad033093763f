# Reserved default namespace

Found by an independent tester (a model). A reserved URI as `xmlns` made the XML export malformed.

**Cause.** `XmlWriter` checked only prefixed declarations.

**Fix.** It omits such a default namespace too.

**Test.** `FlatteningTest.reservedDefaultNamespaceIsNotWritten`.
