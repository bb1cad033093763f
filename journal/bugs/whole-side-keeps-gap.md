# A side keeps a gap in a paragraph that was never joined or moved (open)

- **Found by:** an independent tester (a model).
- **Symptom:** Three authors insert and delete whole words, up to 170 times in a row, and synchronize in pairs. With `wholeSides=true`, about 1 of 30 such paragraphs on running peers has a side with `[…]`. No undeleted word was missing.
- **Cause:** Not diagnosed. In core, 6 of 1,074 histories of that workload have an incomplete side (seeds 794, 837, 868, 964, 1097 and 1202).
- **Fix:** None was tried.
- **Test:** `PairwiseMergeSidesTest`, expected to fail.
