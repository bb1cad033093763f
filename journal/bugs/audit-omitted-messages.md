# The audit had no line for a comment or an approval request

- **Found by:** an independent tester (a model), by reading.
- **Cause:** An edit gets a line only if it changes a node's content, and a message changes none.
- **Fix:** Each comment, reply, resolution and request has a `message` line. It comes from the state, so it needs no history.
- **Test:** `ControlUpgradeTest.peopleCommentsApprovalsAndSignaturesAreKept`, which still requires all other lines to equal those of 0.4.0.
