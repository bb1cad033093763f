# `keel verify` and the scrub did not read the salvage files

- **Found by:** a developer (a model), while reading the verifier.
- **Symptom:** A directory was "valid" although the only copy of its waiting edits was damaged. Nor did `verify` or `backup` mention a history gap.
- **Cause:** Only a start read those files.
- **Fix:** Both check them, and the commands say if history is missing.
- **Test:** `TableSpareTest.damagedSalvageFileFailsVerification`.
