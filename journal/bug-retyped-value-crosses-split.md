# A retyped value lands before an unseen paragraph break (open)

- **Found by:** an independent tester of the marks (a model).
- **Symptom:** One person presses Enter directly before 150, while another's three Backspaces and "270" wait in the browser.
  The result is "Fill tank 2 270" and " litres remain.", with no conflict.
- **Cause:** Not traced; the insertion probably follows the character before the break. No fix was attempted.
- **Test:** `retyped-values.spec.ts`, "a retyped value stays after a break …", which is expected to fail.
