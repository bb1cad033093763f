# A replacement of a power by a plain number raised its last digits

- **Found by** a developer (a model), with a new test case.
- **Showed as** "20⁰⁰" after `core` replaced "2 x 10³" by "2000". `keel replace` skips such a match.
- **Cause.** A number with an exponent is compared digit by digit. Any equal digit could stand for the base, and the digits after it
  became the exponent.
- **Fix.** A numeric base matches only as a whole, at the start of a new number. A zero after it continues the base, as in "1000".
- **Test.** `ReplacementTest.exponentMarksNoOtherNumber`.
- **Limit.** The new text has no marks, so "1012" for "10⁹" means 10¹².
