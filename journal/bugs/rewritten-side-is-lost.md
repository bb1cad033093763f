# Two peers each removed the copy of a side that the other kept

- **Found by:** the intention checker, `hot_paragraph` 200004133 (live), 1 of 10,500 histories.
- **Symptom:** a hidden side left its conflict, with no notice.
- **Cause:** each peer that stores a merge writes a copy of its sides, and a later merge keeps the copy with the least id. Typing at a range's bound rewrites an entry under a new id,
  which can sort after the other copy. With X < Y < X', where X' rewrites X, one peer removed Y for X, and another removed X' for Y.
- **Fix:** an entry has a generation, above that of each entry that it rewrites, and the highest generation is kept. Every removal now leaves an entry that is earlier in one total order,
  so the first of all is never removed. A rewritten entry costs three more numbers.
- **Rejected, not built:** keeping the greatest id fails too, as ids are not in causal order. Never removing a rewritten entry multiplies the copies with each concurrent rewrite.
  Replacing all copies by a new one makes every contending peer rewrite every side.
- **Test:** `hotParagraphLosesNoSide`.
