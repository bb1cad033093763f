# Commands trusted whatever `endpoint.json` named

- **Found by:** four independent testers (models).
- **Symptom:** `keel revoke` sent the administrator key to another program on the port of a killed peer. `keel replace --data
  COPY` changed the original manual. A running 0.1.0 peer ignored `--as-of`, and the export had the present text. An empty file
  blocked the commands for a stopped peer.
- **Cause:** Nothing tied the address to the directory or the release; at most the process id was checked.
- **Fix:** A command first sends a random challenge to `GET /identity`. The peer answers with an HMAC, under the token, of the
  challenge, its address, its format version and its directory's file key (on Windows, its real path). Any other answer, like a
  damaged file, means that no peer is running. Testing the directory's lock was rejected: it says nothing about who has the port,
  and can make a starting peer fail.
- **Test:** `CommandTargetTest`.
- **Cost and limits:** One more request for each command. A command no longer works with a running peer of another release, or
  from another machine through a shared directory. A program that takes the port in the milliseconds between the proof and the
  request, just as the peer dies, would still receive it.
