# The XML export rejoined paragraphs in mixed content

- **Found by:** a tester (a model), as a lead.
- **Symptom:** Text after a block was split into "Torque 25" and "5 bolts". The export read "Torque 25 5 bolts".
- **Cause:** Only white space separated adjacent `#text` nodes, and a paragraph that DITA flattens into another.
- **Fix:** The second text is written as a paragraph. S1000D splits the outer paragraph, and DITA separates the two by an empty `lines` element.
- **Test:** `MixedContentExportTest`.
