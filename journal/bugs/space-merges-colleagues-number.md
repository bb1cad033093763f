# Words after a first space joined a colleague's deferred number, with no conflict

- **Found by:** an independent tester (a model).
- **Symptom:** Ann moved the caret behind the shown 40, which Ben had changed to 60 over 7 s before, and typed " to 50". The manual said "Use 60 to 50 Nm.", with no conflict.
- **Cause:** Her space counted as a finished word, so Ben's edit was merged before her next key. An added space conflicts with nothing.
- **Fix:** A burst yields only after an edit other than added space. Her first word then conflicts with the 60.
- **Test:** `typing-bursts.spec.ts`, "a space after a caret movement …". All default seeds of `random-typists.spec.ts` pass.
- **Still open:** Her second word follows the merge, and so can go [into the other side](phrase-continues-in-other-side.md). The tester's case now lists "Use 40 to Nm." against "Use 60 50 Nm.".
