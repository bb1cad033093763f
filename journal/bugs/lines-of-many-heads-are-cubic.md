# The merge of a shift log was cubic in its authors

- **Found by:** an independent tester (a model).
- **Symptom:** After 152 laptops had each added 8 lines to one log, its page took 19 CPU seconds.
- **Cause:** For each paragraph break and each branch, the merge scanned the cells of all other branches for the adjacent words.
- **Fix:** One pass in each direction keeps the set of heads whose nearest cell is a word.
- **Test:** `ContendedCostTest`: `LINES_OF_MANY_HEADS`.
