# A peer with a full disk served no join

**Found by** an independent operator tester (a model).

**How it showed.** The joiner waited until space was freed on its source.

**Cause.** The source wrote a new checkpoint first.

**Fix.** On a full disk it serves the previous one, and the joiner catches up.

**Tests.** `TransferTest.sourceWithAFullDiskServesItsPreviousCheckpoint`.
