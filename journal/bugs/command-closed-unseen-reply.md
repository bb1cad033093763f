# `keel comments resolve` closed a reply that its user had not seen

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** A reply that arrived after `keel comments list` was closed with its thread, by `resolve` and by `apply`.
- **Cause:** The commands sent no `seen`.
- **Fix:** A listing records its messages in `listed-comments`, as a check records its version. A resolution names those and the command's own replies, and says if the thread stays open.
- **Test:** `PeopleCommandsTest.publisherEnrolsReleasesAndManagesPeople`.
- **Cost:** All users of one data directory share that record. A thread that was never listed is closed whole, as before.
