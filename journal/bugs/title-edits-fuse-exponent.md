# Title edits fuse exponent

Found by an independent formats tester (a model). After edits at both ends of a title, 10³ read as 103, and a key moved
to the end.

**Cause.** The label was compared with the imported title only by common prefix and suffix.

**Fix.** `TextAlignment` matches words first. A label is plain text, so a word whose characters all change loses its
inner marks.

**Test.** `FlatteningTest.relabelKeepsTheMarkupOfUnchangedWords`.
