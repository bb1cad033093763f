# Skipped DTD changes entity values

Found by an independent code reviewer (a model). With an unread file of entities, 85 Nm was imported as 50 Nm, and
`&part;` as ∂.

**Cause.** Any `*.dtd` or public identifier counted as a standard DTD.

**Fix.** Only those of standards bodies do. Another unread parameter entity is a missing file. After an unread custom
DTD, character names that are also common words count as undeclared.

**Test.** `SourceResolutionTest.unreadEntityDeclarationsAreReported`.
