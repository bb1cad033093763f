# Routes omitted the role check or the idempotency key

- **Found by:** an independent tester (a model).
- **Symptom:** A used key let anyone store pictures. A retry issued two spare keys, lost a code silently, or signed an approval twice.
- **Cause:** Each handler had its own copy of both rules, and a known key skipped the role check but not the work.
- **Fix:** `EditRouter` applies both once. A retry waits for the request in flight and never reaches its handler. A secret is repeated from memory to an identical request; otherwise the command says that it must be issued again.
- **Test:** `EditRoutesTest`, which fails for a `POST` route that it does not classify.
