# An imported retained procedure looked complete

- **Found by** a model that listed the exceptions to the promises.
- **Showed as** a procedure without its deleted warning and without any notice, after an import of JSON Lines.
- **Cause.** The import makes retained nodes live, and only a retained node prints `[INCOMPLETE: …]`.
- **Fix.** `RetainedImport` adds such a paragraph to each retained subtree, as an import of XML has.
- **Test.** `TableModelTest.jsonLinesKeepColumnsBesideARowSpanAndMarkRetainedContent`.
- **Cost and limits.** The notice has no position or count, and is also added if nothing is missing.
