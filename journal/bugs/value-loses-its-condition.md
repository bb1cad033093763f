# A value was shown without its condition

- **Found by** an independent tester of the clients (a model).
- **Showed as** "50 Nm" for every hull, from a key that is defined for one; a referenced S1000D warning without its applicability;
  a procedure or page without the condition or deletion flag of its section.
- **Cause.** Each read only the text of its source, without the notices and the attributes of ancestors.
- **Fix.** A key adds the conditions of its definition, `Presenter.formatSubtree` adds notices and footnotes, and an excerpt or
  page has `listInheritedNotices`. A key that is defined by another key, which read as missing, is resolved.
- **Test.** `ApplicabilityTest`, `PrintedTextApiTest.pageStatesTheConditionsOfItsAncestors`.
- **Cost and limits.** Only the first definition of a key is shown, and its condition is repeated at each use.
