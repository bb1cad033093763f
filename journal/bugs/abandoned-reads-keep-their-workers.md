# Abandoned reads blocked pastes and searches

- **Found by:** an independent tester (a model).
- **Symptom:** After a conflict card had been opened and closed four times, a paste took 48 s and a search 59 s.
- **Cause:** A read went on after its client had left, on the four workers that large edits need too.
- **Fix:** A `GET` request ends when its connection closes. Reads have workers of their own.
- **Test:** `LongRequestTest.readEndsWhenItsClientLeaves`, `SharedMergeTest.cancelledReadEnds`.
