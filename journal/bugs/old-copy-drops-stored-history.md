# An older copy over a peer left a history gap, although every file was intact

- **Found by:** an independent tester (a model). The seeded test then found two more cases.
- **Symptom:** `hasHistory` stayed false after a backup was put over a rejoined peer.
- **Cause:** A stray file was salvaged only if it listed predecessors and overlapped a gap of the checkpoint. That left out the first file of the archive, every log, and files that the selection of the history had passed over. Intact files behind a missing one also waited for the whole history.
- **Fix:** `StrayHistory` salvages each file with an edit that the remaining archive lacks, behind its exact predecessors. `ArchiveRepair` does the same for files behind a missing one.
- **Test:** `ConfirmedEditsTest.olderCopyLosesNoConfirmedEditOrHistory`. With only the tester's case, logs and passed-over files fixed, 24 of 3,000 seeds failed; with the last part, none of 2,100.
- **Cost:** Such a repair writes more salvage files, at most the uncompressed archive twice more.
