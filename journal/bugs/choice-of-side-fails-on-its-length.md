# The choice of a side failed with an internal error

- **Found by:** the intention checker (`marks`, seed 91004765).
- **Cause:** `SideRestorer` counted each character of the side as growth, although the paragraph had grown by less.
- **Fix:** It measures the paragraph.
- **Test:** `SideRangeSeedsTest.choiceAmongOverlappingSidesStaysInItsParagraph`.
