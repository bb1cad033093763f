# Inline conref shows stale text

Found by an independent formats tester (a model). An inline content reference with text of its own never showed its
target.

**Cause.** Only empty elements were resolved.

**Fix.** The target replaces the text. The own text of a block is marked as replaced.

**Test.** `ReuseTest.markOverTextShowsItsTarget`, `referenceShowsItsTargetAndConditions`.
