# `keel rejoin` could strand the last copy of a manual

**Found by** two independent operator testers (models).

**How it showed.** It accepted a directory whose only other device was revoked. Afterwards commands said "holds no manual", and `keel init` replaced the waiting directory.

**Cause.** The command counted revoked devices. A pending manifest was taken for a failed creation.

**Fix.** Revoked devices do not count. A directory that waits to join again takes no other manual, and commands say what it waits for.

**Tests.** `RejoinCommandTest` and `OnlyCopyTest.directoryThatWaitsToRejoinTakesNoOtherManual`.
