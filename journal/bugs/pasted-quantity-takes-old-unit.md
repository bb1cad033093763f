# A pasted quantity took the unit that it replaced

Found by an independent editor tester (a model). "30 bar" pasted over "25 psi" gave "30 psi".

Cause: `replaceWithinValue` dropped each pasted mark whose type the old value had, whatever its attributes.

Fix: A pasted mark is dropped only if an old one has its attributes too. Otherwise the pasted markup replaces
the old, which keeps only its ids and the marks around them.

Test: `imported-markup.spec.ts`, "a pasted quantity keeps its unit".
