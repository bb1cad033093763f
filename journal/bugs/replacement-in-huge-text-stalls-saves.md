# A replacement in one huge text stalled saves

- **Found by** an independent API tester (a model).
- **Showed as** 29 s without a save, for 40,000 matches in one node.
- **Cause.** Each splice scanned the tombstones of its node, and an edit of one node counted as small, so it was built on the thread that saves.
- **Fix.** The scans are gone, and the length of the text counts towards building the edit on a worker.
- **Failed attempts.** Refusing over 5,000 matches in a node also refused a plausible listing. Pruning during the edit only turned tombstones into gaps.
- **Test.** `LocalEditTest.replacementInALongTextIsBuiltOnAWorker`.
- **Cost.** Copying the entry array is still quadratic. In `core` alone, 40,000 matches took 10.0 s and take 4.6 s, and the limit of 200,000 takes 33 s
  (one run each, loaded machine). Other saves do not wait for it.
