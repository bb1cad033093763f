# A text conflict across a join loses a mark (open)

- **Found by:** a reviewer (a model), in [a comparison with 0.4.0](../release-replay-check.md).
- **Symptom:** Ann changes two paragraphs and then marks a word, while Ben joins them. A text conflict is listed, but neither the shown text nor a side has her mark. It took 8 of 25,000 random histories of three to six such commands; other losses were not counted.
- **Cause:** Partly traced. `HunkMarks` omits a mark from a version that lacks an earlier change by the mark's author. Here each side has her changes of only one paragraph. 0.4.0 kept the mark by accident, if its keys matched removed characters of the other paragraph. The index of cells by family ended that.
- **Not done:** The former comparison restores the mark, but compares the keys of different families, and reads every cell for each mark.
- **Test:** `MarkAgainstJoinTest` is expected to fail.
