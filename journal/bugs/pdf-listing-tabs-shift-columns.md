# A PDF put the value of a tab-aligned listing under another column

- **Found by:** an independent tester of imports and exports (a model).
- **How it showed:** In "M8⇥⇥18", 18 stood under "Dry" in the PDF and under "Oiled" in HTML.
- **Cause:** Each tab was printed as four spaces. The test then showed a sibling: bold or italic text in a listing had a proportional font.
- **Fix:** A tab advances to the next multiple of eight columns, as in a browser, and a listing has monospaced bold and italic fonts, which add 0.8 MB before compression.
- **Test:** `PdfExportTest.tabOfAListingAdvancesToTheNextTabStop`.
