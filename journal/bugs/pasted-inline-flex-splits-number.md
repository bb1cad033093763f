# An inline flex container split a pasted sentence

Found by an independent editor tester (a model). "Torque to 150 Nm." was pasted as four paragraphs, two of
them "1" and "50".

Cause: The test for flex and grid containers also matched `inline-flex` and `inline-grid`.

Fix: Their children stay in the line. A space separates those that are stacked or spaced, so that two numbers
are not fused.

Test: `pasted-values.spec.ts`, "pasted text reads as its source did".
