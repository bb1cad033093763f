# The text merge ignored marks

- **Found by** an independent tester of merges (a model).
- **Showed as** a dropped cross-reference when two authors added "See …", 20⁶ from 206 and 2×10⁶, and 6×103 after an edit against an old
  revision or after pruning.
- **Cause.** Versions were compared by characters, a mark belonged to no version, and a mark's tombstone was ignored for a revision and
  pruned before its characters'.
- **Fix.** `HunkMarks` gives each version its marks, and `MarkMerger` shows those of the shown one. Sides compare marks, and a resolution
  removes other marks. Releases of format 2 keep their rule.
- **Test.** `TextMarkTest` and the `marks` workload.
