# The unsaved text of a closed tab was hidden or never sent

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** After a reload with a full disk, retyping saved 5555. An open tab ignored a tab that was closed later. Off
  loopback, no queue was ever adopted.
- **Cause:** Queues were listed once, needed Web Locks, and were sent by a session that nothing rendered.
- **Fix:** A tab watches the storage, and appends such a queue to its own. Without locks, a tab that answers no broadcast counts
  as closed. The page is also read while the disk is full.
- **Test:** `web/tests/page/queue.spec.ts`.
