# A choice was lost if both authors kept the text that they saw

- **Found by:** the intention checker (`resolutions`, seed 91014098).
- **Symptom:** Ann kept 511 against 374, while Ben kept 374. The manual showed 511, with no conflict.
- **Cause:** A confirmation opened only against a change of characters, and keeping a shown text changes none.
- **Fix:** It also opens against an overlapping choice that its author had not seen.
- **Test:** `SideRangeSeedsTest.authorsWhoKeepDifferentShownTextsGetAConflict`.
