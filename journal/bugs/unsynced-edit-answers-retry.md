# An edit behind a torn write answered its retry

- **Found by:** the simulator, in 1 of 20,000 seeds.
- **Symptom:** A retry was acknowledged, but its edit never appeared.
- **Cause:** A repair salvaged the reply of an unsynced edit, whose predecessor a power loss had destroyed.
- **Fix:** Behind damage, or in another copy's log, only a reply that a sync marker covers is salvaged.
- **Test:** `OnlyCopyTest.editBehindATornWriteDoesNotAnswerItsRetry`.
