# Conflict cards, History and Changes hid differences

- **Found by:** an independent tester (a model).
- **Symptom:** Sides that differed in a footnote, reference or unit read alike. The removal of a hull read "layout changed", and the count of overlapping sections was that of the first page.
- **Cause:** Only the characters and scripts of a text were shown, every reserved attribute counted as layout, and a section with a hidden overlap was taken for the end of the overlaps.
- **Fix:** `formatMarkedText` adds each object's content and each mark's values. A hull is named. The first page is counted only if it has all affected sections.
- **Test:** `review-wording.spec.ts`.
