# A saved word vanished beside a partly formatted number

- **Found by** a developer (a model) with `bin/keel-check run --seed 30811 --peers 30 --nodes 100000 --rate 600 --rounds 7`.
- **Symptom.** All peers agreed, but one acknowledged word that nobody erased was neither shown nor in a side. Two authors had each
  changed the start and the end of a range, and only the conflict at the start was listed.
- **Cause.** A mark on a part of a number becomes a side that absorbs its author's other sides beside the number. `MarkConflicts.addSide` removed
  the side after the number, then found that the side before it already had the number, and returned without listing what it had removed.
  Two authors and one mark are enough.
- **Fix.** It looks for a side that has the number before it changes any.
- **Tests.** `TextMarkTest.markedNumberBetweenTwoConflictsKeepsBothHiddenSides` and `ContendedTextPropertiesTest`.
- **Evidence.** The run's data was gone, so the cause is from a simulation of its workload that gives the same history. Without marks, none of 7,500 histories
  lost a word. With marks, 13 of 1,858 did, and none of 2,548 after the fix. The replay of another failed run lost its word at one edit without the fix, and kept it there with it.
