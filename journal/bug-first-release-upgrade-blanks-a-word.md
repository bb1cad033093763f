# The upgrade from 0.1.0 under load blanks a word or changes a space (open)

**Found by** a developer (a model) with `bin/keel-check run --peers 4 --nodes 10000 --rounds 2 --upgrade-from` 0.1.0, seeds 5 to 14.

**Symptom.** With seeds 5, 9 and 14, a heavily edited paragraph does not show its first word, and the checker finds it in no side with `[…]`.
With seed 13, the part of a split paragraph begins with an extra space.

**Cause.** Not diagnosed, and no fix was attempted. An edit of 0.1.0 keeps no removed characters, which is the likely cause.
