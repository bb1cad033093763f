# A retyped value landed before an unseen paragraph break

- **Found by:** an independent tester of the marks (a model).
- **Symptom:** One person pressed Enter directly before 150, while another's three Backspaces and "270" waited in the browser.
  The result was "Fill tank 2 270" and " litres remain.", with no conflict.
- **Cause:** An insertion, and the editor's caret, always followed the character before them.
- **Fix:** Both now follow a word that starts there. An erased word leaves no character to follow, so the peer also remembers where each
  cursor last removed text (`UnseenSplits`). The editor keeps that cursor across a pause.
- **Test:** `DelayedTypingTest` and `retyped-values.spec.ts`.
- **Failed attempt:** Following the removed text to either side of the break cut a word ("7" and "5") where Backspace had passed the break.
- **Regression:** An independent tester of the fix (a model) got "300 250" where the deletion had become a hidden side. The peer now checks that the text is gone.
- **Restart:** The peer forgets its cursors when it restarts. For a key against an outdated revision, it now takes the caret from its device's last tombstone there.
- **Last value:** If the value ended the paragraph, the page's text equals the first part, and its revision cannot be told from that of a key typed there on purpose.
  After a deletion before an empty paragraph, the editor now describes its text, and the peer also searches the emptied part (`retyped-after-restart.spec.ts`).
  That alone failed: `SeenVersion` took the head from before the restart for a colleague's, and applied the key first.
