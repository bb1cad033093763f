# A join and a split beside a typist cut their number

- **Found by** an independent tester (a model).
- **Symptom.** Ben pressed Backspace and Enter while Ann typed "1250 Nm". The manual had 12, 120 or 125, and no side had her number.
- **Cause.** The join was merged between two of her keys. Her queued keys then described a text without it, and conflicted with her own earlier key.
- **Fix.** [Bursts of typing](../typing-bursts.md): the join waits until her burst ends.
- **Test.** `random-typists.spec.ts` (workload `corrections`), `typing-in-conflict.spec.ts` and `TypingBurstApiTest`.
