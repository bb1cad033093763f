# Word export shifts cells

Found by an independent formats tester (a model). The documented conversion to Word shifted values, and lost a heading
row and the words of a reference.

**Cause.** The DocBook reader of Pandoc 2.17 ignores `morerows` and further heading rows.

**Fix.** The documented command converts the HTML export instead. The script that showed the bug runs the new command,
with the same checks.

**Test.** `TableModelTest.wordDocumentKeepsSpansHeadingsAndReferences`.
