# A unit leaked into another paragraph

Found by an independent editor tester (a model). After "25 N.m" was erased, "4 bolts" typed into a new
paragraph was saved as "4 N.m bolts". A digit typed after "20 bar" took the unit of a "20 N.m" that had just
been edited.

Cause: The fix for retyped values remembered the edited value by its text and offset, without its node.

Fix: `EditedValue` names its node.

Test: `imported-markup.spec.ts`, "the unit of an edited or erased quantity stays in its paragraph".
