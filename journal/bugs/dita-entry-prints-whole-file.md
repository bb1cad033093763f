# An entry for `file.dita#topic` printed the whole file

- **Found by** an independent formats tester (a model).
- **Showed as** another vessel's topic in the manual.
- **Cause.** The import ignored the fragment.
- **Fix.** `TopicSelection` flags the rest of the file as unprinted, unless another entry names it whole. A move clears the flag.
  Splitting the file was rejected, because the archive would no longer have the imported files.
- **Test.** `SourceScopeTest.entryPrintsOnlyTheTopicThatItNames`, `entriesPrintEachTopicThatTheyNameOnce`.
- **Attempt.** For imports of earlier releases, `Presenter.isPrintedContent` derived the selection from the entry. That passed
  `entryOfAnEarlierImportPrintsOnlyTheTopicThatItNames`, but removed a topic whose own entry an author had deleted as redundant
  (`topicThatAnEarlierReleasePrintedWithoutItsOwnEntryStaysPrinted`). It would equally remove what authors have written in those
  topics, also from the HTML of issued releases. It was undone, and the first test is expected to fail.
- **Checked again for 0.4.0.** The fragment is still stored. What is missing is whether the authors rely on the other topics: an earlier release showed and printed them, so an
  author who wanted one had nothing to do. That manual and one whose authors overlooked the topic have the same edits. Hiding only unedited topics, by the test of ids in `ModuleEdits`,
  was not built for that reason: the upgrade would still remove reviewed content from print, with no edit and no message. Nothing is hidden today, and deleting the topic in the outline gives the intended manual.
- **Cost and limits.** The titles of enclosing topics are still printed. An earlier import prints the whole file until it is
  imported again.
- **A second reader (a model) confirmed this only in part.** The information that the test needs exists: the entry still names its topic. What is missing is the authors' intent, and the fix that was built
  fails on that, since `topicThatAnEarlierReleasePrintedWithoutItsOwnEntryStaysPrinted` has the same visible entries and requires the opposite. Nothing is lost, but Keel does not report the extra topics, although it could.
- **Now reported.** Such an entry has a note that names the additional topics, on the page and in print, until they are deleted (`entryOfAnEarlierImportStatesWhichContentItDoesNotName`).
