# The description of a DITA link fused with its text

- **Found by** an independent tester of the clients (a model).
- **Showed as** "Valve 240 bar" for the text "Valve 2" with the `desc` "40 bar". A `desc` alone replaced the title of the target.
- **Cause.** `desc` had no rule.
- **Fix.** Within a text it stands in parentheses, and a link with nothing else reads as an empty one.
- **Test.** `FlatteningTest.descriptionOfALinkIsSeparateFromItsText`.
