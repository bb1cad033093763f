package keel.core.edit.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import keel.core.Mark;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.state.Entry;
import keel.core.state.HiddenSide;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Text;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.TextRange;
import keel.core.text.Words;

/** Changes of marks against {@code revision}, which others have changed since. */
record StaleMarks(EditContext edit, Revision revision) {
  /**
   * If {@code mark} covers a part of a number that has changed, lists the client's version as a
   * hidden side and returns true.
   */
  boolean tryHideChange(Mark mark, boolean isAddition) {
    int from = Words.findStart(revision, mark.from());
    int to = Words.findEnd(revision, mark.from());
    Revision.Part part = revision.findPartEndingAt(mark.from() + 1);
    if (to < mark.to()
        || mark.to() - mark.from() == to - from
        || from < part.offset()
        || part.getEndOffset() < to
        || !Words.hasDigit(revision.subSequence(from, to))
        || edit.inverses.stream()
            .anyMatch(
                each -> each instanceof Inverse.RevertSplice && each.node() == part.family())) {
      return false;
    }
    Node family = edit.nodes.getNode(part.family());
    from = findBound(family, part, from, -1);
    to = findBound(family, part, to, 1);
    TextRange keys = part.getKeyRange(family, from, to);
    Text number = part.familyText().slice(part.getIndex(from), part.getIndex(to));
    List<Mark> before =
        Markups.renderMarks(Markups.listPresentAndRemoved(family), number, edit.sites).stream()
            .distinct()
            .toList();
    List<Mark> after = applyChange(before, mark.shift(-from), isAddition);
    if (hasWords(family, part, from, to)
        || Marks.computeCoverage(before).equals(Marks.computeCoverage(after))) {
      return false;
    }
    long id = edit.createId();
    long winner =
        edit.texts.listFormerHeads(family.id).stream()
            .mapToLong(Entry::id)
            .findFirst()
            .orElse(family.id);
    HiddenSide side = HiddenSide.of(id, family.id, number, after);
    new SideOperations(edit)
        .setSideOpen(
            family,
            new Entry.TextSides(
                id, winner, keys.lower(), family.id, keys.upper(), false, List.of(side)),
            true);
    return true;
  }

  /** Passes, in the direction {@code step}, each word that has changed or has lost its space. */
  private int findBound(Node family, Revision.Part part, int start, int step) {
    int bound = start;
    while (step < 0 ? part.offset() < bound : bound < part.getEndOffset()) {
      int next =
          step < 0
              ? Math.max(part.offset(), Words.findStart(revision, bound - 1))
              : Math.min(part.getEndOffset(), Words.findEnd(revision, bound + 1));
      int[] space = part.familyText().getKey(part.getIndex(Math.min(bound, bound + step)));
      if (family.text.getRank(space, edit.sites) < family.text.getRankAfter(space, edit.sites)
          && hasWords(family, part, Math.min(next, bound + step), Math.max(next, bound + step))) {
        break;
      }
      bound = next;
    }
    return bound;
  }

  /** Returns whether the text still has the words of the offsets {@code from} to {@code to}. */
  private boolean hasWords(Node family, Revision.Part part, int from, int to) {
    TextRange keys = part.getKeyRange(family, from, to);
    Text shown =
        new TextRange(family, OrderKeys.getBoundAfter(keys.lower()), keys.upper())
            .slice(family.text, edit.sites);
    return Collections.indexOfSubList(
            Words.split(shown.getCharacters()), Words.split(revision.subSequence(from, to)))
        >= 0;
  }

  private static List<Mark> applyChange(List<Mark> marks, Mark change, boolean isAddition) {
    List<Mark> changed = new ArrayList<>(isAddition ? List.of(change) : List.of());
    for (Mark mark : marks) {
      if (isAddition || !mark.type().equals(change.type())) {
        changed.add(mark);
      } else {
        changed.addAll(Marks.sliceMarks(List.of(mark), 0, change.from(), 0));
        changed.addAll(Marks.sliceMarks(List.of(mark), change.to(), mark.to(), change.to()));
      }
    }
    return changed;
  }
}
