# A section with many long lists stopped saving

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** The request line exceeded 4,096 bytes, and the read was repeated without end.
- **Cause:** It named the window of every long list.
- **Fix:** It omits windows at their default, and names the latest 40 others.
- **Test:** `web/tests/page/queue.spec.ts`.
