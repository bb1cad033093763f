# A burst of typing went on after its user's pause

- **Found by:** CI, in one run of `random-commands.spec.ts` (seed 3), whose peers had two versions for 30 s. A delay of 150 ms in each reply to `PUT /bursts/{id}` repeats that failure; random delays of all requests did not, in 2 runs. The siblings were found by reading.
- **Symptom:** A colleague's edit stayed deferred although nobody typed.
- **Cause:** The editor counted the pause from the end of a burst's start, not from the caret movement. The test's fixed clock had jumped before that end, so the pause
  never passed; with a real clock it was longer by the start's duration. The peer also let every request extend a burst by 7 s, or start a deleted one again, which then blocked its own tab's next burst.
- **Fix:** Both count from the user's input. A renewal reports `idleMillis`, which the peer subtracts from the arrival of the *previous* renewal, so no delay lengthens a burst. The peer remembers the last 4,096 ended bursts.
- **Test:** `TypingBurstsTest` (200 seeds of late and lost requests), and "a pause counts from the caret movement" in `typing-bursts.spec.ts`.
