# A change of a person wrote the fields that its user had left alone

- **Found by:** an independent tester (a model), with a fuzzer of grants on two peers.
- **Symptom:** After two concurrent changes of roles had merged, a rename undid a later concurrent change of roles, and voided its approvals. Likewise, a change of roles undid a concurrent change of scope.
  After two disjoint scopes, `--roles approver` gave their union. The editor's form wrote back the values of the moment at which it was opened.
- **Cause:** A grant repeats every field, and [the first fix](rename-undid-concurrent-role-change.md) guessed from the replaced grants which ones it had changed. What its signer saw also depends on the tree and on disputes, so no such guess is exact.
- **Fix:** A grant lists the fields that it sets, and only those grants decide a field, limit a statement or retain one. The guess is deleted. A grant of format 4 sets all fields, as it did there.
  The role approver is refused without a scope after disjoint ones. The form applies its user's changes to the present values.
- **Missed at first,** and found by a second tester: two readers still used repeated values. An invalid rename took effect through a later change of roles, and a rename that was concurrent with a publisher's demotion kept other publishers from managing that person. Both now read only the grants that set the field.
- **Test:** `GrantMergeTest`, seeded against one multi-value register for each field; four cases in `PeopleTest`.
- **Cost:** Up to four bytes a grant. A rename on a peer that still runs 0.4.0 merges as it did there.
