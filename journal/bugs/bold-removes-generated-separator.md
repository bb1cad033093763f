# Bold on a part of an inline list removed its separator

- **Found by:** an independent tester (a model).
- **Symptom:** "12, 14" read "1214", and "F1+2" read "F12".
- **Cause:** `Spacing` took a format mark for the neighbour or the parent of an element.
- **Fix:** Format marks are neither.
- **Test:** `PresentationTest.inlineMarkupFusesNoTextAndHidesNoValue`.
