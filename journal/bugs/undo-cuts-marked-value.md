# An undo cut the mark of a colleague's value

- **Found by:** independent testers of the clients and of the editor (models).
- **Symptom:** Two authors retyped a reused 50 as 60, and one undid that: each reuse read 6. With different values, the undo showed the
  old one.
- **Cause:** The undo restored the mark of each key, although its text was skipped. The replaced marks also counted as a change of the
  number's markup, which kept the colleague's side hidden.
- **Fix:** An extension has an inverse of its own, which moves the mark's ends back only after the text has been reverted.
- **Test:** `MarkedValueTest`.
