# A retry doubled an edit that a repair had salvaged

**Found by** simulator seed 64637.

**How it showed.** After a damaged table, a peer joined again from a neighbour that was behind. A retry then got a second edit.

**Cause.** The first edit waited in a salvage file for its predecessors, and its reply was withheld until then.

**Fix.** The reply of a salvaged edit answers a retry at once, since the edit is saved.

**Tests.** `OnlyCopyTest.retryOfASalvagedEditThatStillWaitsGetsTheFirstReply`.
