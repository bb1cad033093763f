# A word that replaced an exponent was raised

- **Found by** an independent tester of recent fixes (a model).
- **Showed as** a subscript " gas" after "CO₂" was replaced by "CO gas", and a raised ".2" for "in.2". A rename did the same. In a
  footnote, text that was added next to an element went into it.
- **Cause.** New text got the marks of the first old character. `ObjectContent` inserted into the following text node.
- **Fix.** `RangeReplacement.separateExponent` gives only a leading number to the exponent, also in `TextAlignment`.
  `ObjectContent` inserts between elements, and removes emptied ones.
- **Test.** `ReplacementTest.exponentMarksNoOtherNumber`, `PrintedTextApiTest.changedWordKeepsOnlyItsExponentRaised`.
