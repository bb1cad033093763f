# The page showed a table's footer above its body

- **Found by** an independent tester of the clients (a model).
- **Showed as** a row of totals directly under the heading.
- **Cause.** DocBook stores `tfoot` before `tbody`, and the page used the stored order.
- **Fix.** `listChildren` of the page model returns a `tfoot` last, so display, selection, copying and Tab agree.
- **Test.** `table-footer.spec.ts`.
- **Cost and limits.** Tab in the last cell adds a row to the footer.
