# `keel salvage --merge` merges nothing that the same run saved after a lost edit (open)

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** One record was damaged in the log and its mirror. Two unrelated later edits stayed listed, and the command did not say why.
- **Cause:** A version has one counter for each site, so no edit can follow a gap of its own site.
- **Not fixed.** Both ways were reasoned, not built. A peer cannot know that nobody has the lost edit, since it is sent before it is confirmed.
  An empty edit in its place would give one version two states if it returns. Saving the later edits again under a new site would then show their inserts and typed digits twice.
- **Changed:** The command, its help and `docs/repair.md` name this reason. The edits stay listed with their content.
- **Test:** `LostRecordTest.laterEditIsMergedOnRequest` is expected to fail.
