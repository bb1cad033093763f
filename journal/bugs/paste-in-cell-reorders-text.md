# Paragraphs pasted inside a cell followed all of its text

Found by an independent editor tester (a model). Two paragraphs pasted between two sentences of a cell landed
after the second sentence.

Cause: To keep concurrent corrections, an earlier fix left the text after the caret in the entry, where it
precedes all children.

Fix: That text is split off and joined to a new paragraph, as in a warning, so it keeps its identity. The
first attempt broke the page, whose preview still listed the split-off entry in its row; a move now removes it
there. Cost: until the move is saved, colleagues see the split-off entry.

Test: `pasted-values.spec.ts`, "paragraphs pasted into a table keep a correction of the text after them". It
had asserted the wrong order, and now asserts the right one as strictly. `imported-markup.spec.ts` covers
merged, HTML and simple cells.
