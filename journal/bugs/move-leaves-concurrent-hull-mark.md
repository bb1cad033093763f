# A move took words from under a concurrent hull mark

- **Found by:** the intention checker, once it required that a mover had seen the word (3 of 3,000 histories).
- **Symptom:** Ann writes in a step and marks its section for H-101, while Ben moves the step elsewhere. Every hull printed her words, with no conflict.
- **Cause:** Only the present ancestors of a node were examined.
- **Fix:** A moved node is listed if a change around one of its four latest former positions saw it there, and it lacks those conditions (`Departures`).
  A move where no mark is near records no context, so this is listed even if the mover had seen all the words. The mark of a deleted section does not count.
- **Test:** `ConditionReviewTest.moveOutOfAConcurrentlyMarkedSectionIsListedUntilItsReview`, and three seeds in `SideRangeSeedsTest`.
