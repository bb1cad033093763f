# Holders said "yes" while an offline copy of the directory lacked the edit

- **Found by:** an independent operator tester (a model).
- **Cause:** Plain copies share `device.key`, and so one row. A reachable copy answered for the row.
- **Wrong guess:** Any fix seemed to list every moved directory and renamed computer as unconfirmed for good. But a rename keeps the inode and creation time of `device.key`,
  and an old copy that is put back keeps the host and path. Only a copy, or a move to another disk, changes both.
- **Fix:** `CopyIdentity` then takes a new copy id, and remembers the earlier ones. Receipts and answers are kept for each copy, and a device holds an edit only if all of its known copies do.
  A copy reports its ancestors as unconfirmed, and the neighbours of a departed copy report that one.
- **Rejected:** A new key for a copy needs no change of the protocol. But a directory that was moved while it missed a revocation would lose its membership. This was reasoned, not built.
- **Cost:** 8 bytes in each answer and in the first receipt of a link. A directory that was moved to another disk is "not confirmed" until it gets a new key; its row says that it has 2 copies.
- **Tests:** `DeviceListTest.holdersDoesNotConfirmAnOfflineCopy` and `HoldingsTest`.
- **Still open:** A copy is unknown if it has never linked, or while every peer that received its [announcement](../holders.md) is off. A disk image looks like a renamed computer,
  and a copy with an equal host name and path like an old disk. `holdersDoesNotConfirmACopyThatHasNeverRun` is expected to fail.
- **Confirmed by a second reader (a model),** for the copy that has never linked: copying writes nothing to the original and sends nothing, so every reachable disk is the same with and without it.
  That reader wrote the fix, so nobody else has checked its other limits.
