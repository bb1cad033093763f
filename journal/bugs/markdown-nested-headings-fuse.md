# Markdown nested headings fuse

Found by an independent formats tester (a model). Two headings in a block quote read "tank 240 bar".

**Cause.** `MarkdownTopic` gave a nested heading no block.

**Fix.** It becomes a bold paragraph.

**Test.** `SourceResolutionTest.nestedMarkdownHeadingsStayApart`.
