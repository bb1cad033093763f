# Swapping two steps removes one from a range that reuses them (open)

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** A task reuses Stop to Open by `conref` and `conrefend`. After Stop moves below Vent, the reuse lacks Vent, with no notice.
- **Cause:** DITA defines the range as the siblings between two ids, and the source's page does not know that a step ends one.
- **No fix was built.** A wider range in the HTML would differ from what any DITA tool makes of the XML export. A fix must rewrite each
  referring element with the move, and the editor has no list of those.
- **Test:** `imported-blocks.spec.ts`, "swapping the first two items …", which is expected to fail.
