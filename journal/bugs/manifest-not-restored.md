# A truncated or overwritten manifest stranded saved edits

**Found by** an independent storage tester (a model).

**How it showed.** Without its last byte, both copies counted as damaged. Emptied under a running peer, it was not restored, and the next start failed.

**Cause.** The copies were sought at half the length. Nothing compared the file with the manifest in memory.

**Fix.** The first copy is also sought at the length that it declares. A running peer checks the file each second and when it closes, and rewrites it.

**Tests.** `OnlyCopyTest.manifestWithAnotherLengthIsRestoredFromItsFirstCopy` and `runningPeerRestoresItsManifest`.
