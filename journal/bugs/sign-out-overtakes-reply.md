# A sign-out overtook an unsaved reply

- **Found by:** an independent tester (a model).
- **Symptom:** A reply that waited for a stopped peer was refused with "sign in first" if its author had signed out.
- **Cause:** The sign-out waited only for the page's queue. Other requests also read the token and the name at each retry.
- **Fix:** `Account.runAsPresentPerson` fixes both when a request begins, and a sign-out in any tab waits for such requests by a Web Lock.
- **Test:** `web/tests/shell/pending-requests.spec.ts`.
