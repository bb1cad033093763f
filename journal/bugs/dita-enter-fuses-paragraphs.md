# DITA enter fuses paragraphs

Found by an independent formats tester (a model). After Enter in a `prereq`, "valve 2" and "40 bar" were exported as
"valve 240 bar".

**Cause.** `ContentRepair` merged two elements that may occur once by appending their children.

**Fix.** The appended text gets a paragraph.

**Test.** `FlatteningTest.splitOfASingleElementKeepsBothParagraphs`.
