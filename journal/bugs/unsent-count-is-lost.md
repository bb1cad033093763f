# Edits on one disk were reported as sent

- **Found by:** independent testers of storage, history and the operator's tools (models).
- **Symptom:** `unsentEditCount` was 0 after an import into a stopped peer, after `keel rejoin`, and after a flipped bit in `peers` or an archive file.
- **Cause:** A site was unsent only if `peers` or the replayed log listed it, and all its edits could be read. So a missing record meant "sent".
- **Fix:** The sites come from the document's site table, and `peers` (version 3) records what is confirmed. A missing record means "unsent" until the next link.
  A range whose history this peer lacks counts as one edit, until a neighbour has its effect. An older `peers` file stands for the sites that started before it was written.
- **Tests:** `UnsentCountTest` and `ConfirmationTest`.
- **Cost:** `peers` grows by about 10 bytes for each site of the device. After its loss the count is too high until a neighbour answers.
- **Limits:** The edits that create a manual are not counted. While a start reads the unsent edits, each unread site counts as one.
