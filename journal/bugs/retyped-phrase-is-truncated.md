# A retyped phrase left its id, condition or unit

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** "1 500" over a reused 900 showed "1" in each reuse, and over "900 ±20" gave "1 ±50020". A corrected conditional M12 read
  "M1 [product: tug] 4". A number pasted into a cell lost the cell's unit.
- **Cause:** Only a mark around one bare number was extended, a space always ended it, and a paste into cells extended nothing.
- **Fix:** Any mark with an id or a condition is extended. Text over a whole phrase stays in it until the caret moves. A group of
  thousands, a fraction or decimals join their number once they are complete. Cells are written as typing is, and nested phrases are kept.
- **Regressions,** found by an independent tester of the editor (a model) and fixed: new text entered a deleted phrase or a trademark,
  "120" joined a corrected "M14", an erased condition returned on the next sentence, and a pasted value had two conditions.
- **Test:** `retyped-values.spec.ts`.
- **Cost:** Words that are typed straight after a wholly replaced phrase become part of it.
- **Later find:** A tester of the marks (a model) found that erasing and retyping a conditional ±5 or M12 dropped its condition.
  Any erased digit now keeps it.
