# `keel salvage --merge` merges nothing that the same run saved after a lost edit

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** One record was damaged in the log and its mirror. Two unrelated later edits stayed listed, and the command did not say why.
- **Cause:** A version has one counter for each site, so no edit can follow a gap of its own site. A peer cannot know that nobody has the lost edit, since it is sent before it is confirmed.

| Option | Result |
| --- | --- |
| An empty edit in the gap | Reasoned. One version has two states if the lost edit returns. |
| The same steps under a new site | Reasoned. Order keys and contexts imply their own site, so the steps would not supersede that site's earlier entries. |
| New edits with the same visible result | Built. If the originals return, an insert shows twice, as it does after typing it again. That is now listed as a conflict. |

- **Fix:** `EditResaver` fills the gaps only in a scratch document, and integrates each later edit there. `EditTranslator` turns its executed form into operations,
  and accepts them only if a trial gives the same nodes. An edit that names an id of a gap is skipped; each text edit names the head that it replaces, so that covers a paragraph which the lost edit had changed.
  A deletion, a conflict or a failed trial ends the merge. The copies have idempotency keys, so an interrupted command saves none twice.
- **Left:** An edit that moves nodes into a node of its own, as the split of a section does, has no copy. Typing that continues the lost keystroke stays listed. Only the peer that saved the copies notices the originals.
- **Test:** `LostRecordTest`. In 6,000 random histories, every merged paragraph had a text that its author saw.
