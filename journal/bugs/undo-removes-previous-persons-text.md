# Ctrl+Z removed the text of the tab's previous person

- **Found by** an independent tester (a model).
- **Symptom.** After Ada signed out and Carl signed in, his second Ctrl+Z removed her sentence.
- **Cause.** The undo stacks belonged to the tab.
- **Fix.** They are emptied when the sign-in changes.
- **Test.** `people.spec.ts`.
