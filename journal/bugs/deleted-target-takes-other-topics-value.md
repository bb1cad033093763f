# A reference to deleted content showed another topic's value

- **Found by** a developer (a model), from the code.
- **Showed as** the ferry's "50 Nm" for `a.dita#tug/v`, after the tug's topic in the same file was deleted.
- **Cause.** If the named topic or element was absent, `Targets` took any element of the file with that id. For a key without a
  fragment, it searched the whole file instead of its root topic.
- **Fix.** Such a reference reads `[missing: …]`.
- **Failed attempt.** Having no exception lost an element that 0.2.0 had pasted into another topic of its file, on a real upgrade.
  An element without a scope, from another site than its file, therefore still counts.
- **Test.** `SourceScopeTest.referenceToDeletedContent…`, `referenceFindsWhatAnEarlierReleasePasted…`.
- **Cost.** A source that names the wrong topic, which DITA forbids, now also reads `[missing: …]`. The four DITA maps of the corpus print the same text as before.
