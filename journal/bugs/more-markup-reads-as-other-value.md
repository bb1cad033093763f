# More markup read as another value

- **Found by** an independent tester of the clients (a model).
- **Showed as** "5080" for two revisions, "40 ±5 um mm", "1 250" for two list members, "1, 5" in MathML, "2 500" for two cells in
  a footnote, and struck-out or `atict:del` values as valid ones.
- **Cause.** These had no rule, or only a style, which a text without styles drops.
- **Fix.** Each has a rule in `elements.properties`, `TextPresenter`, `Spacing` or `PresentedText`.
- **Test.** `FlatteningTest.markupKeepsItsMeaningInPrint`. `PresentationTest.struckOutValueIsMarkedWithAndWithoutStyles` replaces
  a case that required "45 50".
