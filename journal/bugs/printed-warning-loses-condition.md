# A procedure that was exported alone showed a conditional warning as valid

- **Found by** an independent tester of the clients (a model).
- **Showed as** "Pressurize to 90 bar" without the `product="tug"`, or the deletion flag, of the element around it.
- **Cause.** `PrecedingWarnings` returned the warning without the conditions of the nodes that it had passed.
- **Fix.** A note after the warning states the conditions of each occurrence, unless one has none.
- **Test.** `ApplicabilityTest.precedingWarning…`.
