# A release, a joiner or a stop took an unfinished word

- **Found by:** an independent tester (a model).
- **Symptom:** While "1250" was being typed, a release of that peer said "12". So did other peers after it stopped or served a join.
- **Cause:** Only the live stream withheld the word. These read the whole document, and a stop published everything.
- **Fix:** They, the release check and an exchange file wait for `TypingBursts.awaitFinishedWords`. A join or stop waits at most 7.5 s, and a stop then leaves the word unsent.
- **Cost:** Up to 5.5 s after the last key. A start still publishes every saved key, and a joiner can get a word from a checkpoint that had to wait for another job.
- **Test:** `TypingBurstApiTest`: the tests of a release, a stop and a joiner.
