# Word export shifts cells

Found by an independent formats tester (a model). The documented conversion to Word shifted values, and lost a heading
row and the words of a reference.

**Cause.** The DocBook reader of Pandoc 2.17 ignores `morerows` and further heading rows.

**Fix.** The documented command converts the HTML export instead. The regression test runs the new command,
with the checks of the script that showed the bug.

**The command of 0.2.0** (`keel export --format xml | pandoc --from docbook`) still runs, and still has the fault. The script
passes, with all its checks, once that one line is the new command. Pandoc 2.17.1.1 was given two tables directly, without Keel: CALS with `colname` or `namest` on the entries beside the span,
and the HTML model with `rowspan`. In both it shifted the values and dropped the second heading row. The XML export could avoid
that by dissolving row spans and moving heading rows into the body, but then every other reader of the XML would lose them.

**Test.** `TableModelTest.wordDocumentKeepsSpansHeadingsAndReferences`.
