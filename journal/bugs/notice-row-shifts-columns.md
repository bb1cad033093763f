# A notice inside a row span shifted the next row

- **Found by** an independent tester of the clients (a model).
- **Showed as** the oiled torque under "Dry", in HTML with change bars or a gap notice.
- **Cause.** The row of the notice used up one row of each span that crossed it.
- **Fix.** `BodyRenderer` puts notices and stray nodes before the rows that spans connect.
- **Test.** `TableModelTest.nodeBetweenRowsTakesNoRowOfASpan`.
