# Opposite joins hid both paragraphs

- **Found by:** the intention checker (`traced_characters` seeds 140702 and 136260).
- **Symptom:** One author joined Q to P. Another, who saw them in the other order, joined P to Q. Both went to the memory area, as
  `edited_while_deleted`.
- **Cause:** The move between the two views had been undone, or the paragraph was empty, so no keep marker overrode either join.
- **Fix:** A join of two nodes that were once in the other order gives its target a keep marker against a joiner who saw the other
  node.
- **Test:** `OverriddenEditTest.oppositeJoinsShowBothTexts`. A case of `JoinTest` expected both paragraphs to be hidden; it
  now expects both texts.
