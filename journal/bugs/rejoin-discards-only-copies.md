# A second join discarded history and received compositions

**Found by** two independent operator testers (models); the damaged table was excused in the simulator.

**How it showed.** After `keel rejoin`, edits whose effect the other peer had were in no history, and a release could not be exported.
A chapter that followed a received composition was shown nowhere. A damaged table took the same path.

**Cause.** Salvaged edits counted as held if the version had them, even in a gap. A repair deleted all kept compositions as copies, also one that was all that existed of a gap.

**Fix.** A salvage file fills gaps, and is deleted only when none of its edits is in one. Received compositions survive a repair, are salvaged, and serve to rebuild a table.

**Tests.** `OnlyCopyTest.rejoinKeepsHistoryOfWhichTheOtherPeerHasOnlyTheEffect` and `receivedCompositionSurvivesARejoinAndRebuildsATable`.

**What remains.** Edits that came with a join exist only in the tables until their history arrives. If a table is damaged then and the source is lost too, no copy is left.
