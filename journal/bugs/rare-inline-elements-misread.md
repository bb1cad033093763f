# Rare inline elements vanished, or extended a number

- **Found by** an independent tester of the editor and exports (a model), as a lead.
- **Showed as** "4550" for `45<required-cleanup>50</required-cleanup>`, nothing for DITA's `boolean`, a `state` without its name, and
  MathML's invisible `mphantom` as ordinary digits.
- **Cause.** `elements.properties` had no rule for them.
- **Fix.** Each has a template.
- **Test.** `FlatteningTest.rareInlineElementsNeitherVanishNorExtendANumber`.
