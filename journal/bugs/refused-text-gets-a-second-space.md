# The notice of refused text had a space that nobody typed

- **Found by:** a browser test that failed once on a loaded machine.
- **How it showed:** A user without the role author typed "145 Nm". The notice that keeps the text had two spaces.
- **Cause:** A refusal between two words removed the first from the page. The editor took that for a colleague's change beside the caret, and separated the next word from it.
- **Fix:** The read that follows a refusal for a role records no such change.
- **Test:** "keys that are refused one after another are in one notice" in `people.spec.ts` now waits for the refusal at that point.
