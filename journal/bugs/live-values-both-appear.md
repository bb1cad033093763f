# Two live values both appeared beside a full stop

- **Found by:** an independent tester (a model).
- **Symptom:** "Use gasket No. 50 60" and "Torque the bolts to 50 Nm. to 60 Nm.", with no conflict.
- **Cause:** Any word with a final stop counted as the end of a sentence, and so did an insertion that had one. An insertion also counted as continued typing if its author had typed the word before it at any time.
- **Fix:** Known abbreviations end no sentence. Numbers that continue one sentence compete, however the insertions end. Only a key within a few ids of the previous word continues it.
- **Test:** `SentenceMergeTest.twoLiveValuesAtOnePointConflict`.
- **Cost:** One paragraph of the 0.4.0 fixture has "max. 50" and "max. 60" at one point. It now has a conflict, so its hash in `ReleasedDataUpgradeTest` changed.
