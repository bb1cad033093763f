package keel.core.edit.text;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.edit.context.EditContext;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Text;
import keel.core.text.Markups;

/** Undoes changes of marks. Text that an undo leaves alone keeps its marks. */
final class MarkReverter {
  /** An added mark of which others have left only {@code remains}. */
  private record Changed(Markup added, List<Markup> remains) {}

  private final EditContext edit;
  private final MarkOperations marks;

  // What this edit has done so far, by family.
  private final Map<Long, List<Markup>> removed = new HashMap<>();
  private final Map<Long, List<Markup>> resized = new HashMap<>();
  private final Map<Long, List<Changed>> changed = new HashMap<>();

  /**
   * By the id of each restored mark, the site that had added it. Only one site nests equal marks.
   */
  private final Map<Long, Integer> restoredSites = new HashMap<>();

  MarkReverter(EditContext edit, MarkOperations marks) {
    this.edit = edit;
    this.marks = marks;
  }

  void reset() {
    restoredSites.clear();
    removed.clear();
    resized.clear();
    changed.clear();
  }

  /**
   * Matches by value, as a redo inserts the mark under a new id; else by range, if others have cut
   * or extended it.
   */
  void revertInsertion(Node family, Markup added) {
    List<Markup> overlapping = listOverlapping(family, added).reversed();
    List<Markup> equal =
        overlapping.stream().filter(markup -> Markups.haveSameValue(markup, added)).toList();
    if (!equal.isEmpty()) {
      marks.removeMarkup(
          family,
          equal.stream()
              .filter(markup -> edit.isByUndoingAuthor(markup.id()))
              .findFirst()
              .orElse(equal.getFirst()));
      getList(removed, family).add(added);
      if (Markups.countCharacters(added, family.text, edit.sites) == 0) {
        marks.insertTombstone(family, added); // Its characters are in a hidden side.
      }
      return;
    }
    List<Markup> remains =
        overlapping.stream()
            .map(markup -> Markups.intersectRanges(markup, added, edit.sites))
            .toList();
    // The remainders of a needless cut would nest in the reverse order.
    overlapping.stream()
        .filter(
            markup ->
                Markups.countCharacters(markup, family.text, edit.sites) == 0
                    || Markups.countCharacters(added, family.text, edit.sites) > 0)
        .forEach(markup -> marks.cutMarkup(family, markup, added));
    remains.stream()
        .filter(rest -> Markups.countCharacters(rest, family.text, edit.sites) > 0)
        .forEach(rest -> MarkOperations.insertErasure(edit, family, rest));
    getList(removed, family).addAll(remains);
    getList(changed, family).add(new Changed(added, remains));
  }

  /** If a longer mark replaced {@code markup}, it returns only where others have left that one. */
  void revertRemoval(Node family, Markup markup) {
    int siteIndex = PackedIds.getSiteIndex(markup.id());
    List<Markup> overlapping = listOverlapping(family, markup);
    if (overlapping.stream()
        .anyMatch(
            other ->
                Markups.haveSameValue(other, markup)
                    && restoredSites.getOrDefault(other.id(), -1) != siteIndex)) {
      return; // An earlier revert or a resolution has brought it back.
    }
    if (!overlapping.isEmpty()
        && overlapping.stream().noneMatch(other -> restoredSites.containsKey(other.id()))
        && new MarkResizer(edit).tryExtendElement(family, markup)) {
      return;
    }
    getList(changed, family).reversed().stream()
        .filter(each -> Markups.shareRange(each.added, markup, edit.sites))
        .findFirst()
        .map(Changed::remains)
        .orElse(List.of(markup))
        .stream()
        .filter(rest -> Markups.shareRange(rest, markup, edit.sites))
        .forEach(
            rest ->
                restoredSites.put(
                    marks.restoreMarkup(family, Markups.intersectRanges(markup, rest, edit.sites)),
                    siteIndex));
  }

  void revertResize(Node family, Inverse.RevertResize resize) {
    new MarkResizer(edit).revertResize(family, resize);
    getList(resized, family).add(resize.after());
  }

  /** Runs {@code splice}. The marks of the characters that it removes get tombstones. */
  void changeText(Node family, Runnable splice) {
    int start = edit.inverses.size();
    Text before = family.text;
    splice.run();
    for (Markup markup : getList(removed, family).reversed()) {
      if (Markups.countCharacters(markup, before, edit.sites) > 0
          && Markups.countCharacters(markup, family.text, edit.sites) == 0) {
        marks.insertTombstone(family, markup);
      }
    }
    for (Inverse inverse : edit.inverses.subList(start, edit.inverses.size())) {
      if (inverse instanceof Inverse.RevertMark mark && !mark.wasInserted()) {
        getList(removed, family).add(mark.markup());
      }
    }
  }

  /** Gives {@code kept}, whose undo was skipped, the marks that this edit has taken from it. */
  void restoreMarks(Node family, Text kept) {
    for (Markup markup : getList(removed, family).reversed()) {
      if (Markups.countCharacters(markup, kept, edit.sites) > 0) {
        marks.restoreMissingParts(family, markup);
      }
    }
    for (Markup markup : getList(resized, family)) {
      if (Markups.countCharacters(markup, kept, edit.sites) > 0) {
        var _ = new MarkResizer(edit).tryExtendElement(family, markup);
      }
    }
  }

  private List<Markup> listOverlapping(Node family, Markup markup) {
    return family.<Markup>getList(EntryKind.MARK).stream()
        .filter(other -> Markups.shareRange(other, markup, edit.sites))
        .toList();
  }

  private static <T> List<T> getList(Map<Long, List<T>> lists, Node family) {
    return lists.computeIfAbsent(family.id, _ -> new ArrayList<>());
  }
}
