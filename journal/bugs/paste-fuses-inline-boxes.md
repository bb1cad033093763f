# A paste fused values that only styles separated

- **Found by:** an independent tester of the clients (a model).
- **Symptom:** "M10" and "25" from a web page became "M1025". The options of a `select` became one word.
- **Cause:** The parser ignored widths, floats, margins and paddings of inline elements, and read a `select` as text.
- **Fix:** A gap of at least 3 pixels, or a float, becomes a space. A drop-down list gives its selected option, and a list box its options with commas.
- **Test:** `pasted-values.spec.ts`.
