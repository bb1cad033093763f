# After a restart, a typist's digits went into a colleague's number

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** Two people typed 125 and 346 at one point, and one's peer restarted meanwhile. The manual showed 3425, and no side had 125.
- **Cause:** While its word was hidden, the editor named the shown text, and relied on the peer to remember its cursor.
- **Fix:** It names its own version of the text (`findHiddenVersion`).
- **Test:** `text-conflicts.spec.ts`, "a typist continues their own hidden number …".
- **Cost:** The conflict can also list the digits that were saved before the restart as a side.
- **Later find:** A developer (a model) found that Backspace discarded the own version. A deletion now keeps it.
- **Failed attempt:** Rebuilding the cursor on the peer, from the id of its previous edit, still mixed the digits in three of four orders.
