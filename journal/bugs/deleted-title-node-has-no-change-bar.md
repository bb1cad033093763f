# Deleting a title node gave no change bar

- **Found by** an independent tester of the clients (a model).
- **Showed as** an unmarked heading that had lost its subscript.
- **Cause.** The label is unchanged, and `PrintedDifferences` compared only the characters of a title, and only for a node with
  attributes or marks.
- **Fix.** It compares the title of each labelled node, with its styles.
- **Test.** `ComparisonTest.deletedTitleNodeGivesItsSectionAChangeBar`.
- **Cost and limits.** Change bars present each labelled node in both states; the time was not measured.
