# The page showed an HTML table with row groups as paragraphs

- **Found by** a developer (a model), with the test of table footers.
- **Showed as** the cells of a DocBook table with `tbody` and `tr`, one below the other. Tab stayed in the cell, so 30 and 50
  became 3050.
- **Cause.** `PageWriter` took any `tbody` for the CALS model, whose grid has no `tr`.
- **Fix.** A table whose groups hold `tr` is laid out by the browser, as one without groups is.
- **Test.** `table-footer.spec.ts`, the HTML model.
