# A Word warning box was split

- **Found by:** an independent tester (a model).
- **Symptom:** The export of the procedure said only “WARNING”.
- **Cause:** The import ignored borders and shading, and took a table as a warning only up to two cells.
- **Fix:** `Boxes` joins the paragraphs of one border or shading. A table of one column is one warning.
- **Test:** `WarningsTest.procedureHasTheWholeWordBoxBeforeIt`.
