# A saved word vanishes inside an unresolved conflict (open)

**Found by** a developer (a model) with `bin/keel-check run --seed 30811 --peers 30 --nodes 100000 --rate 600 --rounds 7`, in one run.

**Symptom.** All peers agree, but one acknowledged word that nobody erased is neither shown nor in a side.

**History.** The paragraph had an open conflict of 14 sides. Inside its range, A replaced the last four words by W and then typed four words
at the start. B, who had not seen W, replaced the last two of those four words and then the first word. The merge lists a side with A's new
start and B's end, and none with W.

**Cause.** Not diagnosed, and no fix was attempted. A suspect is `SideBuilder.addSides`, which removes an entry that it takes for continued.

**Failed attempt at a test.** 5,000 random histories of three peers and 22 steps inside one conflict lost no word.
