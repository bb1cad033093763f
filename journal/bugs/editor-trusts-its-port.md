# An open editor sent its token to any program on its port

- **Found by:** a code review (a model).
- **Cause:** The tab retries while its peer is stopped, and each retry had the token and the queued edit.
- **Fix:** The tab stores the peer's proof for a random challenge. After a failed request or a closed event stream, it sends only
  that challenge until a server repeats the proof. Each success starts a new challenge.
- **Rejected on paper:** The commands' proof covers the format version and the directory, so a tab would not survive an upgrade or a
  restore; `scope=address` omits both. Computing the HMAC in the browser needs a secure context, and the peer's own address, which a tunnel hides.
- **Test:** `web/tests/shell/identity.spec.ts`.
- **Cost and limits:** One request at the start, and two for each reconnect. A *reload* runs whatever the port serves, and that page
  can read the stored token.
