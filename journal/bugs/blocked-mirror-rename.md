# An old copy overwrote a save whose mirror could not be renamed

**Found by** a reviewer (a model), by reading. It was reproduced on the simulated Windows disk, not on Windows.

**How it showed.** A copier held the mirror open during two saves. The peer was killed and the copy was put back. Both edits were lost.

**Cause.** A save did not wait for a blocked rename, so the old copy had the mirror's name and overwrote it, like the log.

**Fix.** If the rename is blocked, the save copies the mirror to the next name and continues there. The held file is deleted once it is released.
Waiting for the rename was rejected, because a scanner could then block saves without limit. If the disk has no room for the copy, the save is acknowledged as before.

**Test.** `WindowsTest.saveWhileACopierHoldsTheMirrorSurvivesTheReturnOfItsCopy`, which failed before.

**Cost.** Such a save writes and syncs the whole mirror once more. That was not measured.
