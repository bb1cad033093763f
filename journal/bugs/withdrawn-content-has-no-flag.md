# Deleted titles and obsolete content read as valid

- **Found by** an independent tester of the clients (a model).
- **Showed as** no flag on `<title revisionflag="deleted">` or `importance="obsolete"`.
- **Cause.** The attributes of a title node were not presented, and `importance` counted as technical.
- **Fix.** A title states its conditions and deletion flags. The values `obsolete` and `deprecated` count as conditions, so
  excerpts and keys state them too.
- **Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`, `ApplicabilityTest.obsoleteContentIsFlaggedAlsoInAnExcerpt`.
