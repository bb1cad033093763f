# A copy lacked what the page generated

- **Found by:** an independent tester of the editor (a model).
- **Symptom:** "20 ±2 N.m" was copied as "202", 10⁴ in a cell as 104, and struck-out text as valid.
- **Cause:** Two serializers read stored text, without decorations and styles.
- **Fix:** `clipboard/serialize.ts` writes text and cells from the rendered document with its generated words.
- **Test:** `web/tests/page/imported-markup.spec.ts`.
- **Cost and limits:** Plain text now has one line break between paragraphs.
