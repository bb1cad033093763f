# A replacement raised a digit of the new value

- **Found by** an independent tester of merges (a model).
- **Showed as** "³5ft3" after replacing "1m³" by "35ft3". Keeping the marks inside a match had introduced it.
- **Cause.** `RangeReplacement` matched the exponent with any equal digit.
- **Fix.** Without its base, an exponent matches only a whole number after a base of the same kind. A tie goes to the common suffix.
  The tie rule alone would still give "³5 litres".
- **Test.** `ReplacementTest.exponentMarksNoOtherNumber`.
