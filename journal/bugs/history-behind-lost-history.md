# History behind a lost disk was never delivered

**Found by** the simulator, which excused it, and by its seed 90101, in which 22 edits stayed unsent after an empty and an old disk.

**How it showed.** Edits that every peer showed stayed unsent for good, and their history stayed on one disk.

**Cause.** A gap was filled only from its start, so one lost edit blocked all later ones of that gap.

**Fix.** After 3 s without progress a request allows the source to skip what it lacks. The receiver commits the skipped edits as a gap of their own, at a part number
that leaves room to fill it, and stores the rest behind it. The source's stored order is causal, so the result is too. The simulator no longer excuses an unsent edit.

**Tests.** `DeliveryTest.historyBehindLostHistoryIsDeliveredAndOnlyThenConfirmed`, which replaces a test that asserted the fault, and `OnlyCopyTest.damageOfBothCopiesCostsOneBlockAndTheOthersReachAnotherPeer`.

**Failed attempt.** One timer for all gaps failed in 2 of 12,000 seeds, because progress in any gap restarted it.

**A wrong check.** In 1 of 25,000 seeds the simulator read the history while a shown edit awaited its sync. It now waits for that sync.

**Cost.** One more checkpoint commit for each split. Each takes a quarter of the remaining part numbers, which allows about 35 in a row.
