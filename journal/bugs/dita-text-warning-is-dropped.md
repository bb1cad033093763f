# A warning that was the text of `prereq`, or a reused phrase, was left out

- **Found by:** an independent tester (a model).
- **Symptom:** A procedure’s export and a hull’s copy lacked “WARNING: …” if it was the own text of `prereq`, `context` or `stepresult`, a listing, a step’s title, a reused phrase or in a footnote.
- **Cause:** `Warnings` read the stored text of a few listed types. A reused phrase is one object character there.
- **Fix:** It reads the title, text and footnotes of every block but a name or value, with reused phrases and keys resolved. A reused paragraph also introduces the block after it. `ResolvedText` does not use the presentation, which would recurse: a reference asks the hull filter, which asks for warnings. Capitals alone do not count in the title of a list or table, or in an S1000D field, since “WARNING LAMPS” would repeat a whole table in every subsection. A subsection that now prints a further warning loses its approval in the draft.
- **Test:** `WarningAndHullPropertiesTest.everyFormatAndScopeKeepsWarningsAndLabels`, `HullFilterTest.stepWhoseTitleIsAWarningIsKept`.
