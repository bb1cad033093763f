# An S1000D import did not report its missing warnings

- **Found by:** an independent tester (a model).
- **Symptom:** A module without its warning repository was imported with no report. A limit's tolerance printed as attribute names in brackets.
- **Cause:** Only missing files were reported, and the repository is named by no file. Only `toleranceLow` and `toleranceHigh` had a template.
- **Fix:** `MissingWarnings` reports each warning or caution that the import lacks. `toleranceType` has templates.
- **Test:** `SourceArchiveTest.moduleWithoutItsWarningRepositoryIsReported`; `PresentationTest.faultIsolationKeepsItsAnswersAndLimits`.
- **Open:** A ZIP of a module and its repository, without a publication, is refused.
