# Crossed choices showed no value

- **Found by** the intention checker: `resolutions` 9018406 and 9025755.
- **Showed as** "Torque to  Nm", with a conflict, after two authors had each chosen the other's earlier value within 10 s.
- **Cause.** Each had replaced their own value, and a stored merge had hidden the replacement. Both removals then looked like Backspace in live typing, and were combined.
- **Fix.** A removal is no Backspace in a version from which a merge has removed a word of that hunk. Releases of format 2 keep the earlier rule.
- **Test.** `KnownTextFaultsTest.crossedChoicesShowOneValue`.
