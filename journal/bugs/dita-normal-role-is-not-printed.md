# DITA normal role is not printed

Found by an independent tester of the clients (a model). A topic with `processing-role="normal"` in a resource-only
group was omitted.

**Cause.** The renderer skipped the whole group.

**Fix.** It prints such descendants.

**Test.** `ReuseTest.pushedContentIsShownAtItsTarget`.
