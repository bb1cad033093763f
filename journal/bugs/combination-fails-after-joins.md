# "Take both changes" failed after joins

- **Found by:** an independent tester (a model).
- **Symptom:** The request got 500 in a paragraph to which a once split and rejoined one had been joined.
- **Cause:** The base replayed a join that both sides had seen, but not the split that it names: a head covers only its own texts.
- **Fix:** An edit that a replayed edit has seen is replayed too.
- **Test:** `CombinationPropertiesTest.baseHasTheSplitThatAnEarlierJoinNames`.
