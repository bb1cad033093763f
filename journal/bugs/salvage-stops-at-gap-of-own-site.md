# `keel salvage --merge` merges nothing that the same run saved after a lost edit (open)

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** One record was damaged in the log and its mirror. Two unrelated later edits stayed listed, and the command did not say why.
- **Cause:** A version has one counter for each site, so no edit can follow a gap of its own site. A peer cannot know that nobody has the lost edit, since it is sent before it is confirmed.

| Option | Result |
| --- | --- |
| An empty edit in the gap | Reasoned. One version has two states if the lost edit returns. |
| The same steps under a new site | Reasoned. Order keys and contexts imply their own site, so the steps would not supersede that site's earlier entries. |
| New edits with the same visible result | Built, and withdrawn: `benchmarks/alternatives/resaved-salvage.patch`. |

That attempt filled the gaps in a scratch document, turned each later edit into operations, and saved them if a trial gave the same nodes.
It merged the tester's case, and in 6,000 random histories showed no text that the author had not seen. Another tester (a model) then showed two worse faults, which its author had taken for harmless:

- It removed the originals, so that they would not follow a returning edit and show twice. That made a new gap. When the lost edit did return, the edits behind that gap waited for good.
- A copy did not have its original's idempotency key, so a retry inserted a step again, with no conflict.

Keeping the originals would avoid both, but shows each insert twice whenever the lost edit returns.

- **Changed:** The command, its help and `docs/repair.md` name the reason. The edits stay listed with their content.
- **Test:** `LostRecordTest.laterEditIsMergedOnRequest` is expected to fail. Two passing tests there have the cases that the attempt broke.
