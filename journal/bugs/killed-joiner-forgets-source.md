# A killed joiner forgot its source

- **Found by:** an independent tester of the operator's tools (a model), as a lead; then reproduced on real processes.
- **Symptom:** After a kill within a second of the join, `keel rejoin` said that the directory "knows no other peer".
- **Cause:** The roster was saved one second after a change.
- **Fix:** A new device with a direct link is saved at once, and a joiner waits for that before it writes `endpoint.json`.
- **Test:** `RejoinCommandTest.peerThatIsKilledDirectlyAfterItsJoinCanRejoin`.
