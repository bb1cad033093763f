# DITA export reorders moved topic

Found by an independent formats tester (a model). An entry that was moved between two sections of a topic was exported
after both.

**Cause.** A map can list an entry only after the whole topic.

**Fix.** Such an entry is written as a section in its position, which costs its own file. Splitting the outer topic was
rejected, as it restarts lists.

A comparison of randomly edited manuals with their imported archives then showed more changes of order, which are fixed
too: a topic that was moved out of its entry, content before a `shortdesc`, and content in a `simpletable`. A paragraph
in a `prolog` moved to the body, and so into print; it is now wrapped in `data` (`FlatteningTest.paragraphInAPrologStaysOutOfPrint`).

**Test.** `SourceScopeTest.archiveHasTheOrderOfMovedEntries`, `entryDoesNotPrintATopicThatWasMovedOutOfIt`.
