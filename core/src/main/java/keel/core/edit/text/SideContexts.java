package keel.core.edit.text;

import java.util.ArrayList;
import java.util.List;
import keel.core.conflict.TextConflict.Span;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.text.Patch;
import keel.core.text.Sentences;
import keel.core.text.UndoRecords;
import keel.core.text.Words;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * The <i>context</i> of a resolved conflict is the {@link SentenceContext} of its range. The
 * inverse keeps it as further sides, so that an undo reopens each number with its former unit.
 */
record SideContexts(EditContext edit) {
  private static final String FLAG_TEXT = "\uffffc";

  /** The text before the range, the text after it, and the flag. */
  private static final int CONTEXT_SIDE_COUNT = 3;

  /** Returns {@code entry} with the context of the open {@code item}. */
  TextSides addContext(TextSides entry, Patch.Item<TextSides> item) {
    Node host = findHost(item);
    Span span = SideRanges.findSpan(edit, host, item);
    if (span == null) {
      return entry;
    }
    SideReader reader = SideReader.of(NodeText.of(edit.nodes, host), edit.sites);
    SentenceContext words = SentenceContext.of(reader.text(), span.from(), span.to());
    long author = entry.sides().getFirst().author();
    List<HiddenSide> sides = new ArrayList<>(entry.sides());
    sides.add(reader.readSide(author, span.from() - words.before().length(), span.from()));
    sides.add(reader.readSide(author, span.to(), span.to() + words.after().length()));
    sides.add(new HiddenSide(author, FLAG_TEXT, List.of(), List.of()));
    return entry.withSides(sides);
  }

  static TextSides removeContext(TextSides entry) {
    return UndoRecords.hasFlag(entry, FLAG_TEXT)
        ? entry.withSides(entry.sides().subList(0, entry.sides().size() - CONTEXT_SIDE_COUNT))
        : entry;
  }

  /**
   * Returns {@code reopened} with the context of {@code recorded}; or null if its sentence is
   * unchanged or has no digit.
   */
  Patch.@Nullable Item<TextSides> extendSides(Patch.Item<TextSides> reopened, TextSides recorded) {
    if (!UndoRecords.hasFlag(recorded, FLAG_TEXT)) {
      return null;
    }
    Node host = findHost(reopened);
    Span span = SideRanges.findSpan(edit, host, reopened);
    if (span == null) {
      return null;
    }
    Revision text = Revision.of(NodeText.of(edit.nodes, host));
    SentenceContext words = SentenceContext.of(text, span.from(), span.to());
    List<HiddenSide> sides = reopened.content().sides();
    String shown = text.subSequence(span.from(), span.to());
    if (sides.stream().allMatch(side -> side.text().equals(shown))) {
      return null; // The undo has left the chosen side shown.
    }
    int start = recorded.sides().size() - CONTEXT_SIDE_COUNT;
    List<HiddenSide> prefix =
        selectChanged(sides, recorded.sides().get(start), words.before(), false);
    List<HiddenSide> suffix =
        selectChanged(sides, recorded.sides().get(start + 1), words.after(), true);
    if ((prefix.isEmpty() && suffix.isEmpty())
        || !(Words.hasDigit(words.before() + words.after())
            || recorded.sides().stream().anyMatch(side -> Words.hasDigit(side.text())))) {
      return null;
    }
    List<HiddenSide> extended = new ArrayList<>();
    for (HiddenSide side : sides) {
      List<HiddenSide> parts = new ArrayList<>(prefix);
      parts.add(side);
      parts.addAll(suffix);
      HiddenSide whole = HiddenSide.concatenateSides(parts);
      extended.add(new HiddenSide(side.author(), whole.text(), whole.marks(), whole.sources()));
    }
    return SideRanges.createEntry(
        edit,
        text,
        span.from() - (prefix.isEmpty() ? 0 : words.before().length()),
        span.to() + (suffix.isEmpty() ? 0 : words.after().length()),
        recorded.winner(),
        extended);
  }

  /**
   * Returns {@code context} if it continues one of {@code sides}, and {@code current} has other
   * words.
   */
  private static List<HiddenSide> selectChanged(
      List<HiddenSide> sides, HiddenSide context, String current, boolean isAfter) {
    return !Words.split(current).equals(Words.split(context.text()))
            && sides.stream().anyMatch(side -> Sentences.mayContinue(side.text(), isAfter))
        ? List.of(context)
        : List.of();
  }

  private Node findHost(Patch.Item<TextSides> item) {
    long member =
        KeyRange.findOwner(
            edit.nodes.getNode(item.family()),
            EntryKind.TEXT_BOUNDARY,
            OrderKeys.getBoundAfter(item.content().lower()),
            edit.sites);
    return edit.nodes.getNode(Joins.findHost(edit.nodes, member));
  }
}
