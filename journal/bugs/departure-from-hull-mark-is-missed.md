# Three kinds of move left a concurrent hull mark silently

- **Found by:** an independent tester (a model), on running peers, after [the first fix](move-leaves-concurrent-hull-mark.md).
- **Symptom:** Ann writes in a step and marks its chapter for H-101, while Ben moves the step elsewhere. Every hull printed her words, with no conflict, if he moved over 16 steps,
  if he cut and pasted the step, or if he also reordered or deleted its former section.
- **Cause:** `Departures` needs a departure in the former parent that the mark does not cover, and a path from that parent to the mark.
  A parent keeps 16 departures, a deleted node left none, and only the present position of a visible parent was read.
- **Fix:**
  - A departure names the first id since which its parent has always had one of that site, and so represents the removed ones. A long edit keeps its first and its last. The parent still has at most 16 after a move.
  - The paste of a deleted node leaves a departure in a visible parent.
  - A former ancestor may have moved within its parent since the mark saw it.
  - The deletion of the former parent keeps an open conflict, if the node lacks the marks above that deletion.
- **Cost:** One id in a departure, and two steps for each move after the 16th in one edit. Neither was measured.
- **Test:** `ConditionDepartureTest`.

## Open

The first two have expected failures in `ConditionDepartureTest`. The others were found by reading.

- The former section is deleted before the merge, or the step is pasted out of a deleted section. A mark covers no deleted subtree, so the state does not say whether its author saw the move.
  Reading the deleted section would list a conflict after a sequential move, deletion and mark, and a peer may have archived that section. This was not built.
- The former section moves to another parent. Its earlier positions do not say whether the chapter held it when the step left.
- A removed departure is represented only until 16 moves of other sites have left that parent. A new mark or the deletion of the section closes the conflict of its node, since no departure names that.
- A rare move has no departure, or not the id after it: a return by an undo, or the move of a joined node.
  If another author then marks the chapter, and the mover then takes 16 further nodes from that parent, it can be a needless conflict, even in sequential editing.
