# `--as-of` and `--since-time` used the time zone of the peer

- **Found by:** an independent tester of field use (a model).
- **Symptom:** With the peer in UTC and the shell in UTC+1, an export held a later edit only while the peer ran.
- **Cause:** The command passed the text on unparsed.
- **Fix:** It sends the time with its own offset. So does the editor's date view, which had the same mistake.
- **Test:** `ArgumentsTest.timeWithoutAnOffsetIsInTheZoneOfTheCommand` and `time-zone.spec.ts`.
