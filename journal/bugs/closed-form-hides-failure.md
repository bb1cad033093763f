# A closed form hid its failure, or closed another dialog

- **Found by:** an independent tester (a model), as a lead.
- **Symptom:** After Escape, a request that was still retried failed unseen, or its success closed whichever dialog was open.
- **Cause:** The form showed errors only inside itself, and closed the first dialog of the document.
- **Fix:** It closes only its own dialog, and a failure after Escape is a notice.
- **Test:** `web/tests/shell/comment-input.spec.ts`.
