# A cut and pasted phrase lost its id

Found by an independent editor tester (a model). After a sentence with `<ph id="torque">` was cut and pasted,
its reuses read "[missing: ...]".

Cause: The fix for copied phrases removed ids in every paste, and a cut was remembered only if it deleted
whole nodes.

Fix: A cut with ids is remembered too. Its first paste keeps each id, unless the origin has it still or again,
or the target section has it.

Test: `imported-markup.spec.ts`, "the paste of a cut moves a reused phrase". Its twin guards the undone cut.
