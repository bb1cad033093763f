# Holders says "yes" while an offline copy of the directory lacks the edit (open)

- **Found by:** an independent operator tester (a model).
- **Cause:** Plain copies share `device.key`, and so one row. A reachable copy answers for the row.
- **Why no exact fix is possible:** A directory that is copied and then stays off sends the same messages as one that is moved: none.
  A row for each host or path would so list every moved directory and renamed computer as unconfirmed for good, and
  would still miss a copy that has not linked yet. This was reasoned, not built. An invitation and `keel restore` give a new key.
- **Test:** `DeviceListTest.holdersDoesNotConfirmAnOfflineCopy`, expected to fail.
