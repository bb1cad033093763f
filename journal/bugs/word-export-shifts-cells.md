# Word export shifts cells

Found by an independent formats tester (a model). The documented conversion to Word shifted values, and lost a heading
row and the words of a reference.

**Cause.** The DocBook reader of Pandoc 2.17 ignores `morerows` and further heading rows.

**Fix.** The documented command converts the HTML export instead. The regression test runs the new command,
with the checks of the script that showed the bug.

**The command of 0.2.0** (`keel export --format xml | pandoc --from docbook`) still has the fault with Pandoc 2.17.1.1.
Pandoc 3.12.1 reads the same export with the right cells and headings, and only prints "step_title" for a reference to a step.

**Failed attempts.** Both versions were given other forms of the table, written by hand. No form that keeps the span suits both,
and none gives 2.17 its second heading row.

| Form | 2.17.1.1 | 3.12.1 |
| --- | --- | --- |
| `colname` on each entry, or a processing instruction in the covered slot | shifted | right |
| an empty overlapping entry, or a foreign `td` (invalid), in the covered slot | right columns | shifted, and the last value is lost |
| `spanname` with a wider `namest` (invalid) | a value under two headings | the last value is lost |
| an `entrytbl` beside the cell | the values are lost | the values are lost |
| no span, and an empty cell | right columns | right columns, but every reader and a new import lose the span |

`xreflabel` on the step makes Pandoc print its number. But an import of that XML keeps the number, so it read "Repeat Step 1" for step 2.

**Decision.** The expected-to-fail test of the 0.2.0 command is deleted. It tested Pandoc's DocBook reader, not Keel: the XML is valid and
has the span, the heading rows and the reference, and the table above shows that no other form suits both versions. No page recommends
that command, and `docs/formats.md` warns against it.

**The import through Pandoc is withdrawn too.** A tester (a model) found that Pandoc's DocBook lacks a Word file's merged cells
(2.17.1.1 and 3.12.1) and text boxes (2.17.1.1), and takes unaccepted tracked changes as text. Keel never sees that content, so it cannot
report the loss. The docs and the error message no longer suggest the route, for Markdown either.

**Test.** `TableModelTest.wordDocumentKeepsSpansHeadingsAndReferences` checks the one route that remains, from the HTML export.
