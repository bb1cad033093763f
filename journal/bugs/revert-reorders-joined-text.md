# A revert joined a paragraph behind text that had been joined since

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** "Remove the cover" came before "Release the pressure" in one paragraph, with nothing skipped.
- **Cause:** `rejoinText` accepted a predecessor that showed the family anywhere.
- **Fix:** The predecessor must end with that family. Otherwise the part stays a paragraph, and is listed as skipped.
- **Test:** `RevertTest.doesNotRejoinAPartBehindTextThatWasJoinedSince`.
