# A reuse omitted or reordered lines of its target

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Lines that were pasted or typed between two parts of a reused paragraph were not reused. Swapped parts kept their old order.
  A heading cut a reused list short, and lines pasted over a reused paragraph deleted it.
- **Cause:** Only two commands set `keel-split-from`, and a reuse always began with the part that has the id.
- **Fix:** `Draft.insertNode` marks every node between two parts, and `ManualTree.listParts` sorts the parts. A paste fills an emptied line that has an id.
- **Test:** `imported-blocks.spec.ts`; `SplitReuseTest.reuseHasThePartsInTheOrderOfItsSource`.
- **Cost:** Heading no longer splits a DITA list that has an id; the section starts after it.
- **Later finds:** An independent tester of the fix (a model) found that a pasted heading, or a part moved out of a `conrefend` range, brought unrelated blocks
  into the reuse, and that copied paragraphs left the reused line empty. All three are fixed and tested.
