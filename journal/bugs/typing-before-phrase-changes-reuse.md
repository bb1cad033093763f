# Words typed before a reused value joined it

Found by an independent editor tester (a model). "4 bolts to " typed before a reused 150 appeared in every
reuse.

Cause: The first digit extended the phrase, so all later keys were inside it.

Fix: Digits typed in front of a value leave it again when the next key is no part of a number. This holds for
quantities too.

Test: `imported-markup.spec.ts`, "digits that are typed before a reused value join it, but words do not".
