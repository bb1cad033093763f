# An undo in "1 500" ignored a colleague's new unit

- **Found by** an independent tester of the merge rules (a model).
- **Symptom.** One engineer changed "1 500 kg" to "3 500 kg", and another changed the unit. The undo gave "1 500 lb", and skipped nothing.
- **Cause.** An undo compared one adjacent word, which was the next digit group.
- **Fix.** `Surroundings` reads past digit groups, and also compares them as one word.
- **Test.** `QuantityMergeTest`.
- **Cost.** The inverse of a splice beside a short number has one more word. An edit of 0.2.0 lacks that word, so its undo has the former check.
