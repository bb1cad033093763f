# A condition reached only the first part of a split

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** One engineer set or removed an attribute while another split the node. The second part kept the former value, with no conflict.
- **Cause:** A split copies the attributes that its author saw, and nothing recorded which splits the author of a change saw.
- **Fix:** `AttributeScopes` records both. The race is a `concurrent_split` that names the attribute, and the editor offers to change all parts.
- **Test:** `AttributeSplitTest`, `web/tests/shell/conflicts.spec.ts`.
- **Cost and limit:** One more entry for each changed attribute, and for each later part of its node. A change made on an earlier release has no record.
- **Later:** A tester of the fix closed the conflict by `resolve`, or by an undo and redo. `resolve` now changes the parts, and an undo keeps the record.
