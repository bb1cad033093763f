package keel.core.edit.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflict.Span;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.text.Patch;
import keel.core.text.Sentences;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hidden sides at a splice alternatives for exactly their range, so that choosing one
 * erases no undisputed word. Words added beside the range stay outside it. If the splice takes
 * other words into the range, or changes the rest of a sentence with a digit, the sides get those
 * words too.
 */
final class SideRanges {
  private record Located(Patch.Item<TextSides> item, Span span) {}

  /** Bounds the work of a keystroke in a paragraph whose conflicts nobody resolves. */
  static final int MAX_ENTRY_COUNT = 8;

  private static final long MAX_TYPING_PAUSE_MICROS = 10_000_000;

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
    boolean hasSides =
        text.parts().stream()
            .anyMatch(part -> edit.nodes.getNode(part.family()).hasKind(EntryKind.TEXT_SIDE));
    int start = hasSides ? Sentences.findStart(text, from) : from;
    int end = hasSides ? Sentences.findEnd(text, to) : to;
    for (Revision.Part part : text.parts()) {
      Node family = edit.nodes.getNode(part.family());
      if (family.hasKind(EntryKind.TEXT_SIDE)
          && part.offset() <= end
          && start <= part.getEndOffset()) {
        TextRange keys = part.getKeyRange(family, start, end);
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
      Span span = items.size() > MAX_ENTRY_COUNT ? null : findSpan(edit, host, item);
      if (span != null && span.from() <= end && start <= span.to()) {
        sides.add(new Located(item, span));
      }
    }
    before = sides.isEmpty() ? null : SideReader.of(NodeText.of(edit.nodes, host), edit.sites);
  }

  /**
   * For a {@code revision} that only earlier splices of this edit may have changed. Returns null if
   * they have changed the range itself.
   */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable SideRanges ofOwnRevision(EditContext edit, Revision revision, int from, int to) {
    if (revision.parts().stream()
        .allMatch(part -> part.familyText() == edit.nodes.getNode(part.family()).text)) {
      return new SideRanges(edit, revision, from, to);
    }
    // Text that was inserted at the start of a replaced range precedes it.
    TextLocation end = TextLocation.ofOffset(edit.nodes, revision, to);
    int start = end.offset() - (to - from);
    return start >= 0
            && end.text().subSequence(start, end.offset()).equals(revision.subSequence(from, to))
        ? new SideRanges(edit, end.text(), start, end.offset())
        : null;
  }

  /** Returns null unless the current text has the same words at the offsets of {@code revision}. */
  static @Nullable SideRanges ofEarlierRevision(
      EditContext edit, Revision revision, int from, int to) {
    TextLocation start = TextLocation.ofOffset(edit.nodes, revision, from);
    Revision text = start.text();
    int end = start.offset() + to - from;
    return end <= text.length()
            && text.subSequence(start.offset(), end).equals(revision.subSequence(from, to))
            && WordContext.of(text, start.offset(), end).equals(WordContext.of(revision, from, to))
        ? new SideRanges(edit, text, start.offset(), end)
        : null;
  }

  /**
   * For an undo of {@code range} beside the sides. Returns null if it touches one, or has already
   * changed marks that they would need.
   */
  static @Nullable SideRanges ofQuantity(EditContext edit, SplicedRange range) {
    if (!range.family().hasKind(EntryKind.TEXT_SIDE)
        || edit.inverses.reversed().stream()
            .takeWhile(inverse -> inverse.node() == range.family().id)
            .anyMatch(
                inverse ->
                    inverse instanceof Inverse.RevertMark
                        || inverse instanceof Inverse.RevertResize)) {
      return null;
    }
    TextLocation start = range.locateStart(edit.nodes);
    int from = start.offset();
    int to = from + range.getEnd() - range.getStart();
    SideRanges ranges = new SideRanges(edit, start.text(), from, to);
    return ranges.sides.stream().anyMatch(side -> side.span.from() <= to && from <= side.span.to())
        ? null
        : ranges;
  }

  /**
   * Extends the sides in the sentence of {@code range} over it, unless it has a digit already. Call
   * it before an undo restores one there, while the words of the sentence are whole.
   */
  static void extendOverSentence(EditContext edit, SplicedRange range) {
    TextLocation start = range.locateStart(edit.nodes);
    SideRanges ranges = new SideRanges(edit, start.text(), start.offset(), start.offset());
    for (Located side : ranges.sides) {
      TextSides entry = ranges.readOpenSides(side);
      if (ranges.before != null && hasDigitlessPartialSide(entry, start.text(), side.span)) {
        ranges.tryExtendOverSentence(side, entry, ranges.before, start.text());
      }
    }
  }

  /** Call it after the splice. */
  void updateSides() {
    if (before != null) {
      Revision after = Revision.of(NodeText.of(edit.nodes, host));
      for (Located side : sides) {
        Span current = findSpan(edit, host, side.item);
        if (current != null) {
          updateSide(side, current, before, after);
        }
      }
    }
  }

  private TextSides readOpenSides(Located side) {
    TextSides stored = side.item.content();
    return stored.withSides(
        new SideIndex(edit.nodes.getNode(side.item.family())).listOpenSides(stored));
  }

  private void updateSide(Located side, Span current, SideReader old, Revision after) {
    TextSides entry = readOpenSides(side);
    Span span = side.span;
    int growth = after.length() - old.text().length();
    int shift = from < span.to() ? growth : 0;
    String inserted = after.subSequence(from, to + growth);
    boolean hasDigit = hasDigit(entry, old.text(), span.from(), span.to());
    if ((!hasDigit || hasDigitlessPartialSide(entry, old.text(), span))
        && startsNumber(old.text(), inserted)
        && tryExtendOverSentence(side, entry, old, after)) {
      return;
    }
    if (to < span.from() || span.to() < from) {
      if (hasDigit && changesSentence(entry, span, old.text(), after)) {
        extendSides(side, entry, old, after, from, to);
      }
      return;
    }
    if (tryExcludeTypedWord(side, entry, old.text(), after)) {
      return;
    }
    // A range with fewer words than a side may be in the middle of being typed again.
    int wordCount = Words.split(old.text().subSequence(span.from(), span.to())).size();
    if ((span.to() <= from || to <= span.from())
        && (from < to
            || Sentences.endsWithStop(old.text().subSequence(span.from(), span.to()))
            || entry.sides().stream()
                .allMatch(each -> Words.split(each.text()).size() <= wordCount))
        && Words.findStart(after, span.from() + shift) == span.from() + shift
        && Words.findEnd(after, span.to() + shift) == span.to() + shift) {
      if (current.from() != span.from() + shift || current.to() != span.to() + shift) {
        replaceEntry(side, after, span.from() + shift, span.to() + shift, entry.sides());
      }
      return;
    }
    extendSides(side, entry, old, after, from, to);
  }

  /**
   * Returns whether a side of {@code entry}, or a sentence with the offsets {@code start} to {@code
   * end}, has a digit.
   */
  private static boolean hasDigit(TextSides entry, Revision text, int start, int end) {
    return entry.sides().stream().anyMatch(side -> Words.hasDigit(side.text()))
        || Words.hasDigit(
            text.subSequence(Sentences.findStart(text, start), Sentences.findEnd(text, end)));
  }

  /**
   * Returns whether {@code span} is only a part of its sentence, which a side of {@code entry}
   * would leave without a digit.
   */
  private static boolean hasDigitlessPartialSide(TextSides entry, Revision text, Span span) {
    String rest =
        text.subSequence(Sentences.findStart(text, span.from()), span.from())
            + text.subSequence(span.to(), Sentences.findEnd(text, span.to()));
    return !Words.split(rest).isEmpty()
        && entry.sides().stream().anyMatch(side -> !Words.hasDigit(rest + side.text()));
  }

  /**
   * Returns whether the splice, which does not touch {@code span}, changes a finished word of its
   * sentence.
   */
  private boolean changesSentence(TextSides entry, Span span, Revision old, Revision after) {
    boolean isAfter = span.to() < from;
    int start = Words.findStart(old, from);
    int end = Words.findEnd(old, to);
    return entry.sides().stream().anyMatch(side -> Sentences.mayContinue(side.text(), isAfter))
        && (isAfter
            ? start < Sentences.findEnd(old, span.to())
            : Sentences.findStart(old, span.from()) < end)
        && !Words.split(after.subSequence(start, end + after.length() - old.length()))
            .containsAll(Words.split(old.subSequence(start, end)))
        && !(to - from <= 1
            && to <= Words.findEnd(old, from) // Erasing a space fuses two finished words.
            && isBeingTyped(old, Math.max(0, start - 1), end))
        && !continuesWordBeforeOwnSpace(old);
  }

  /** Returns false for a digit that continues a word, which would be unfinished in the sides. */
  private boolean startsNumber(Revision old, String inserted) {
    return Words.hasDigit(inserted)
        && !isBeingTyped(old, Words.findStart(old, from), from)
        && !continuesWordBeforeOwnSpace(old)
        && !followsOwnErasure(old);
  }

  /** Returns whether the splice extends a word that this site has just typed with its space. */
  private boolean continuesWordBeforeOwnSpace(Revision old) {
    return from == to
        && to < old.length()
        && Words.findStart(old, from) < from
        && Words.isSeparator(old.charAt(to))
        && isBeingTyped(old, to, to + 1);
  }

  /** Returns whether this site has formed the word at {@code from} by erasing characters there. */
  private boolean followsOwnErasure(Revision old) {
    Revision.Part part = old.findPartEndingAt(from);
    return Words.isInsideWord(old, from)
        && edit.nodes.getNode(part.family()).listTombstones().stream()
            .filter(tombstone -> edit.isOwnSite(tombstone.id()) && !edit.isNew(tombstone.id()))
            .mapToInt(tombstone -> part.familyText().getRank(tombstone.key(), edit.sites))
            .anyMatch(index -> index == part.getIndex(from));
  }

  /** Extends the sides over the sentence of {@code side} if the splice adds its first digit. */
  private boolean tryExtendOverSentence(
      Located side, TextSides entry, SideReader old, Revision after) {
    Span span = side.span;
    int start = Sentences.findStart(old.text(), span.from());
    int end = Sentences.findEnd(old.text(), span.to());
    if (from < start || end < to) {
      return false;
    }
    extendSides(side, entry, old, after, start, end);
    return true;
  }

  /**
   * Returns whether this site may still be typing within the offsets {@code start} to {@code end}.
   */
  private boolean isBeingTyped(Revision text, int start, int end) {
    return text.parts().stream()
        .anyMatch(
            part -> part.getIndex(start) < part.getIndex(end) && isBeingTyped(part, start, end));
  }

  private boolean isBeingTyped(Revision.Part part, int start, int end) {
    if (edit.texts.listFormerHeads(part.family()).stream()
        .anyMatch(
            head ->
                !edit.isOwnSite(head.id())
                    && edit.textTimestamp - head.timestamp() > MAX_TYPING_PAUSE_MICROS)) {
      return false;
    }
    return part.familyText().listRecentRuns(_ -> true).stream()
        .filter(run -> edit.isOwnSite(run.getNewestId()))
        .max(Comparator.comparingLong(Run::getNewestId))
        .map(run -> run.getKey(run.getOffset() < 0 ? 0 : run.length() - 1))
        .map(key -> part.familyText().getRank(key, edit.sites))
        .filter(index -> part.getIndex(start) <= index && index < part.getIndex(end))
        .isPresent();
  }

  /**
   * A word that is typed in front of another is a part of that one until its space. If the splice
   * is that space, and all sides have the other word at their edge, the new word leaves the range.
   */
  private boolean tryExcludeTypedWord(Located side, TextSides entry, Revision old, Revision after) {
    if (from < to
        || after.length() != old.length() + 1
        || !Words.isSeparator(after.charAt(from))
        || !Words.isInsideWord(old, from)
        || !isBeingTyped(old, from - 1, from)) {
      return false;
    }
    Span span = side.span;
    int start = Words.findStart(old, from);
    String word = old.subSequence(from, Words.findEnd(old, from));
    List<HiddenSide> hidden = entry.sides();
    if (start == span.from()
        && hidden.stream().allMatch(each -> each.text().startsWith(word + " "))
        && areInRange(hidden, after, from + 1, span.to() + 1)) {
      replaceEntry(side, after, from + 1, span.to() + 1, hidden);
      return true;
    }
    if (start > span.from()
        && from + word.length() == span.to()
        && hidden.stream().allMatch(each -> each.text().endsWith(" " + word))) {
      List<HiddenSide> shortened =
          hidden.stream().map(each -> each.removeSuffix(word.length() + 1)).toList();
      if (areInRange(shortened, after, span.from(), start - 1)) {
        replaceEntry(side, after, span.from(), start - 1, shortened);
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a choice can restore {@code hidden} by keys at the offsets {@code start} to
   * {@code end}.
   */
  private boolean areInRange(List<HiddenSide> hidden, Revision text, int start, int end) {
    Revision.Part part = text.findPartEndingAt(end);
    TextRange keys = part.getKeyRange(edit.nodes.getNode(part.family()), start, end);
    return hidden.stream()
        .allMatch(side -> side.isBetween(part.family(), keys.lower(), keys.upper(), edit.sites));
  }

  /** Adds the words at the offsets {@code oldFrom} to {@code oldTo} of {@code old} to the sides. */
  private void extendSides(
      Located side, TextSides entry, SideReader old, Revision after, int oldFrom, int oldTo) {
    Span span = side.span;
    int growth = after.length() - old.text().length();
    int start = Words.findStart(old.text(), Math.min(oldFrom, span.from()));
    int end = Words.findEnd(old.text(), Math.max(oldTo, span.to()));
    if (start < span.from()
        || span.to() < end
        || !new Span(host.id, start, end + growth).equals(findSpan(edit, host, side.item))) {
      List<HiddenSide> extended =
          entry.sides().stream()
              .map(
                  each ->
                      HiddenSide.concatenateSides(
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
    edit.insertEntry(
        item.family(), start < end ? bindToSentenceStart(item, after, start) : item.content());
  }

  /**
   * Keeps a sentence that is typed concurrently before the offset {@code start} out of the range.
   */
  private TextSides bindToSentenceStart(Patch.Item<TextSides> item, Revision text, int start) {
    TextSides entry = item.content();
    Revision.Part part = text.findPartEndingAt(start + 1);
    int[] lower = OrderKeys.getBoundBefore(part.familyText().getKey(part.getIndex(start)));
    return part.family() == item.family()
            && entry.sides().stream()
                .allMatch(
                    side ->
                        !Sentences.mayContinue(side.text(), false)
                            && side.isBetween(part.family(), lower, TextRange.MAX_KEY, edit.sites))
        ? new TextSides(
            entry.id(),
            entry.winner(),
            lower,
            entry.upperFamily(),
            entry.upper(),
            false,
            entry.sides())
        : entry;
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

  private static boolean isInDeletedParagraph(EditContext edit, Node host, long family, int[] key) {
    long member =
        KeyRange.findOwner(edit.nodes.getNode(family), EntryKind.TEXT_BOUNDARY, key, edit.sites);
    long other = Joins.findHost(edit.nodes, member);
    Node visible = edit.nodes.findVisibleNode(other);
    return other != host.id && (visible == null || !visible.state.isVisible());
  }

  /** Returns null unless {@code item} is open, and lies in the paragraph alone. */
  static @Nullable Span findSpan(EditContext edit, Node host, Patch.Item<TextSides> item) {
    if (isInDeletedParagraph(
            edit, host, item.family(), OrderKeys.getBoundAfter(item.content().lower()))
        || isInDeletedParagraph(edit, host, item.content().upperFamily(), item.content().upper())) {
      return null;
    }
    List<TextConflict> conflicts =
        TextConflicts.findAmong(
            edit.nodes, host, other -> other.content().id() == item.content().id());
    return conflicts.size() == 1 && conflicts.getFirst().spans().size() == 1
        ? conflicts.getFirst().spans().getFirst()
        : null;
  }
}
