package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.NodeText;
import keel.core.tree.TextConflict;
import keel.core.tree.TextConflict.Span;
import keel.core.tree.TextConflicts;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hidden sides at a splice alternatives for exactly their range, so that choosing one
 * erases no undisputed word. Words added beside the range stay outside it. If the splice takes
 * other words into the range, the sides get them too.
 */
final class SideRanges {
  private record Located(Patch.Item<TextSides> item, Span span) {}

  /** Bounds the work of a keystroke in a paragraph whose conflicts nobody resolves. */
  private static final int MAX_ENTRY_COUNT = 8;

  private final EditContext edit;
  private final Node host;
  private final int from;
  private final int to;
  private final List<Located> sides = new ArrayList<>(0);
  private final @Nullable SideReader before;

  /**
   * Call it before the offsets {@code from} to {@code to} of the current {@code text} are replaced.
   */
  SideRanges(EditContext edit, Revision text, int from, int to) {
    this.edit = edit;
    this.from = from;
    this.to = to;
    host = edit.nodes.getNode(text.node());
    List<Patch.Item<TextSides>> items = new ArrayList<>(0);
    for (Revision.Part part : text.parts()) {
      Node family = edit.nodes.getNode(part.family());
      if (family.hasKind(EntryKind.TEXT_SIDE)
          && part.offset() <= to
          && from <= part.getEndOffset()) {
        TextRange keys = part.getKeyRange(family, from, to);
        family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .map(entry -> new Patch.Item<>(family.id, entry))
            .filter(
                item ->
                    !item.content().isClosed()
                        && TextConflicts.touches(item, keys, edit.sites)
                        && !items.contains(item))
            .limit(MAX_ENTRY_COUNT + 1)
            .forEach(items::add);
      }
    }
    for (Patch.Item<TextSides> item : items) {
      Span span = items.size() > MAX_ENTRY_COUNT ? null : findSpan(item);
      if (span != null && span.from() <= to && from <= span.to()) {
        sides.add(new Located(item, span));
      }
    }
    before = sides.isEmpty() ? null : SideReader.of(NodeText.of(edit.nodes, host), edit.sites);
  }

  /** Call it after the splice. */
  void updateSides() {
    if (before != null) {
      Revision after = Revision.of(NodeText.of(edit.nodes, host));
      for (Located side : sides) {
        Span current = findSpan(side.item);
        if (current != null) {
          updateSide(side, current, before, after);
        }
      }
    }
  }

  private void updateSide(Located side, Span current, SideReader old, Revision after) {
    TextSides stored = side.item.content();
    TextSides entry =
        stored.withSides(
            new SideIndex(edit.nodes.getNode(side.item.family())).listOpenSides(stored));
    Span span = side.span;
    int growth = after.length() - old.text().length();
    int shift = from < span.to() ? growth : 0;
    // A range with fewer words than a side may be in the middle of being typed again.
    int wordCount = Words.split(old.text().subSequence(span.from(), span.to())).size();
    if ((span.to() <= from || to <= span.from())
        && (from < to
            || entry.sides().stream()
                .allMatch(each -> Words.split(each.text()).size() <= wordCount))
        && Words.findStart(after, span.from() + shift) == span.from() + shift
        && Words.findEnd(after, span.to() + shift) == span.to() + shift) {
      if (current.from() != span.from() + shift || current.to() != span.to() + shift) {
        replaceEntry(side, after, span.from() + shift, span.to() + shift, entry.sides());
      }
      return;
    }
    int start = Words.findStart(old.text(), Math.min(from, span.from()));
    int end = Words.findEnd(old.text(), Math.max(to, span.to()));
    if (start < span.from() || span.to() < end) {
      List<HiddenSide> extended =
          entry.sides().stream()
              .map(
                  each ->
                      SideReader.concatenateSides(
                          List.of(
                              old.readSide(each.author(), start, span.from()),
                              each,
                              old.readSide(each.author(), span.to(), end))))
              .toList();
      replaceEntry(side, after, start, end + growth, extended);
    }
  }

  /** It needs no inverse: the new entry also fits the text after an undo of the splice. */
  private void replaceEntry(
      Located side, Revision after, int start, int end, List<HiddenSide> hidden) {
    edit.removeEntry(side.item.family(), side.item.content().id());
    Patch.Item<TextSides> item =
        createEntry(edit, after, start, end, side.item.content().winner(), hidden);
    edit.insertEntry(item.family(), item.content());
  }

  /**
   * Returns an open entry for the offsets {@code from} to {@code to} of the current {@code text}.
   */
  static Patch.Item<TextSides> createEntry(
      EditContext edit, Revision text, int from, int to, long winner, List<HiddenSide> sides) {
    Revision.Part first = text.findPartEndingAt(from);
    Revision.Part last =
        to < text.length() ? text.findPartEndingAt(to + 1) : text.parts().getLast();
    int[] lower = first.getKeyRange(edit.nodes.getNode(first.family()), from, to).lower();
    int[] upper = last.getKeyRange(edit.nodes.getNode(last.family()), from, to).upper();
    return new Patch.Item<>(
        first.family(),
        new TextSides(edit.createId(), winner, lower, last.family(), upper, false, sides));
  }

  /** Returns null unless {@code item} is open, and lies in the paragraph alone. */
  private @Nullable Span findSpan(Patch.Item<TextSides> item) {
    List<TextConflict> conflicts =
        TextConflicts.findAmong(
            edit.nodes, host, other -> other.content().id() == item.content().id());
    return conflicts.size() == 1 && conflicts.getFirst().spans().size() == 1
        ? conflicts.getFirst().spans().getFirst()
        : null;
  }
}
