# A merge divided a surrogate pair

- **Found by** an independent tester of busy paragraphs (a model).
- **Showed as** "3??max" for "3𝜎max" on all peers but the author's, with no fault.
- **Cause.** `FamilyVersions.addRun` halved a partly seen run by code units. Each half was stored as a step, which UTF-8 turns into `?`, while the
  author applied the unencoded string. The new workload then found a second cut: the key of a gap lies after its first code unit.
- **Fix.** Both cuts lie between code points. `EditContext` applies derived text as other peers decode it, because tombstones of format 2 can still hold halves.
- **Test.** The intention checker's `surrogate_pairs` workload: seeds 26, 449 and 984 fail without the fix, 26, 381 and 449 with only the first half of it.
- **Not repaired.** A `?` that format 2 has already stored stays.
- **Cost.** One more copy of each string that an edit derives.
