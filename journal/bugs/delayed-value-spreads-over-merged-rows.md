# A value that waited in the browser applied to rows that were merged meanwhile

- **Found by:** an independent tester (a model).
- **Symptom:** Ann changes 25 to 12 while her peer is stopped. Ben merges the cell down. Her request arrives later, and both rows show 12 with no conflict. A queued merge spread Ben's new value in the same way.
- **Cause:** The editor sent no `base.version` with a splice, and the [slot records](../slot-records.md) ignored it, so the typist counted as having seen every present slot. `setSpans` ignored its base.
- **Fix:** Text in a table is sent with its base. `SeenSlots` leaves out of the entry's record each slot whose row or record that base lacks, and such an edit releases no slot. The usual conflict follows.
  A `setSpans` is refused with `bad_range` if its cell has got other content or slots since its base (`ChangedCells`), and the editor says so.
- **Not chosen:** Applying `setSpans` as a concurrent edit. The command's own pins are later than its base, and would count as a colleague's values.
- **Cost:** A key in a table carries the page's version, which is one id for each site on the page. In a table that the page has only in part, `setSpans` has no base and is not checked.
- **Test:** `UnseenMergeTest`, `web/tests/page/merged-cells.spec.ts`.
