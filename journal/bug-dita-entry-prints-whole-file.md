# An entry for `file.dita#topic` printed the whole file

- **Found by** an independent formats tester (a model).
- **Showed as** another vessel's topic in the manual.
- **Cause.** The import ignored the fragment.
- **Fix.** `TopicSelection` flags the rest of the file as unprinted, unless another entry names it whole. A move clears the flag.
  Splitting the file was rejected, because the archive would no longer have the imported files.
- **Test.** `SourceScopeTest.entryPrintsOnlyTheTopicThatItNames`, `entriesPrintEachTopicThatTheyNameOnce`.
- **Cost and limits.** The titles of enclosing topics are still printed. An earlier import prints the whole file until it is
  imported again.
