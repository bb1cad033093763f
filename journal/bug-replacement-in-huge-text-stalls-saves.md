# A replacement in one huge text stalled saves

- **Found by** an independent API tester (a model).
- **Showed as** 29 s without a save, for 40,000 matches in one node.
- **Cause.** Each splice scans the tombstones of its node, which are pruned only at the end of the edit. In `core` alone, 4,000
  matches took 0.4 s and 40,000 took 13 s (one run, loaded machine).
- **Fix.** Over 5,000 matches in one node are refused with 413. The cost below that is still quadratic.
- **Test.** `PrintedTextApiTest.replacementRefusesTooManyMatchesInOneNode`.
