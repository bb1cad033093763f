# Typing before a colleague's new word left two spaces

- **Found by:** the model that tightened the replaced tests.
- **Symptom:** "480  M8 x 50 bar", with no conflict, or a paragraph that started with a space.
- **Cause:** This was no merge. "M8" had arrived before the first key of "480", so the editor added a space between them, and the user's own space or Enter came on top. Typed concurrently, the two values conflict.
- **Fix:** The user's space or Enter replaces the added space.
- **Test:** "… before a word that has just arrived adds no second space" in `typing-bursts.spec.ts`.
