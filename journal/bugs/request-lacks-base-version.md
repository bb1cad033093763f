# A delayed deletion or insert acted on a state that its user never saw

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** A section that was moved in while a deletion waited, in the queue or in its dialog, left the manual (P6). A queued
  step landed last after its sibling was indented.
- **Cause:** The peer took its current state as what the author had seen, so the merge rules saw no race.
- **Fix:** A request names `base.version`. `BaseVersion` gives delete markers, targets and crossings only the context and extent
  that the author saw, and finds `after` at the key that it had then. A page's version lists only the sites of its nodes, so it
  stays short.
- **Test:** `BaseStateTest` compares 96 delayed requests with the same edits made offline; `web/tests/page/seen-state.spec.ts`.
- **Cost and limits:** Building the edit on a fork of the old state was rejected on paper: after a restart that state needs a
  replay, and history that may not have arrived. A first attempt chose any key in the sibling's former gap, which listed a
  needless `changed_order`. A page read visits its nodes once more, and a deletion its subtree.
