package keel.core.edit.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Mark;
import keel.core.PinnedUnicode;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.MarkResizes;
import keel.core.text.Markups;
import keel.core.tree.Joins;

/**
 * Changes the range of a mark, which stays one element. An extension keeps the keys of removed
 * characters in the range, so those are marked when an undo or a choice restores them.
 */
record MarkResizer(EditContext edit) {
  /** A record matters only to a concurrent edit or an open conflict, so a mark keeps a few. */
  private static final int MAX_RECORD_COUNT = 32;

  /**
   * Applies the {@link keel.core.Operation.Splice#insertedMarks} of a splice that has replaced
   * {@code removed} by {@code inserted}, which gave its author the version {@code text}.
   */
  void markInsertion(Node family, Text text, Text removed, Run inserted, List<Mark> marks) {
    int start = text.getRank(inserted.key(), edit.sites);
    int end = start + inserted.length();
    Text kept = text.replace(start, inserted.length(), null, "");
    Map<Markup, Markup> resized = new LinkedHashMap<>();
    List<Markup> added = new ArrayList<>();
    long host = findHost(family, inserted.key());
    for (Mark mark : marks) {
      int from = Math.max(0, start + mark.from());
      int last = start + Math.min(text.length() - start, mark.to()) - 1;
      // After a split that the author has not seen, only the part in host is extended.
      while (from < start && findHost(family, text.getKey(from)) != host) {
        from++;
      }
      while (last >= end && findHost(family, text.getKey(last)) != host) {
        last--;
      }
      Markup seen =
          new Markup(
              PackedIds.NONE,
              text.getKey(Character.isLowSurrogate(text.charAt(from)) ? from + 1 : from),
              text.getKey(Character.isHighSurrogate(text.charAt(last)) ? last - 1 : last),
              Arguments.checkName("mark type", mark.type()),
              Arguments.checkAttributes(mark.attributes()));
      Markup requested = excludeErasures(family, seen, text, start, end);
      Stream<Markup> candidates = Stream.empty();
      if (!Markups.haveSameValue(requested, seen)) {
        candidates = streamOverlapping(family, requested, kept);
      } else if (mark.from() < 0 || mark.to() > inserted.length()) {
        // Since the author's version, others may have removed the mark or moved its ends.
        candidates =
            Stream.of(
                    streamOverlapping(family, requested, kept),
                    streamRemoved(family, requested, kept),
                    streamVersions(family, requested))
                .flatMap(stream -> stream);
      } else if (mark.to() - mark.from() == inserted.length()) {
        candidates = streamEmptied(family, requested, kept, start, removed);
      }
      Markup extended =
          candidates.filter(markup -> !resized.containsKey(markup)).findFirst().orElse(null);
      if (extended != null) {
        resized.put(extended, Markups.uniteRanges(extended, requested, edit.sites));
      } else if (TextDifference.findCommonParts(family.text, sliceText(kept, seen), edit.sites)
          .isEmpty()) {
        // Otherwise others have removed the mark from the text that the insertion continues.
        added.add(
            Markups.intersectRanges(
                requested,
                Markups.copyWithRange(requested, inserted.key(), text.getKey(end - 1)),
                edit.sites));
      }
    }
    resizeMarks(family, resized);
    // The undo of the splice removes these with their characters.
    added.forEach(markup -> edit.insertEntry(family.id, markup.copy(edit.createId())));
  }

  /**
   * Ends {@code range} before the nearest characters of {@code text}, on both sides of the indexes
   * {@code start} to {@code end}, from which its format has been removed.
   */
  private Markup excludeErasures(Node family, Markup range, Text text, int start, int end) {
    BitSet erased =
        Markups.computeCoverage(listErasures(family, range.type()), range, text, edit.sites);
    erased.andNot(
        Markups.computeCoverage(Markups.listPresentAndRemoved(family), range, text, edit.sites));
    int previous = erased.previousSetBit(start - 1);
    int next = erased.nextSetBit(end);
    return Markups.intersectRanges(
        range,
        Markups.copyWithRange(
            range,
            previous < 0 ? range.first() : text.getKey(previous + 1),
            next < 0 ? range.last() : text.getKey(next - 1)),
        edit.sites);
  }

  private static List<Markup> listErasures(Node family, String type) {
    return family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
        .filter(each -> each.markup().type().equals(type) && Markups.isErasure(each))
        .map(Markups::getRemovedMarkup)
        .toList();
  }

  /**
   * Extends each element over an adjacent character that was its first or last, if this edit has
   * restored or unmarked it without an erasure. An undo or a merge moves an end regardless of the
   * characters that return.
   */
  void markRestoredEnds(Node family, Text before, List<Markup> marksBefore) {
    for (Markup record : MarkResizes.listRanges(family)) {
      for (int[] key : List.of(record.first(), record.last())) {
        Markup end = Markups.copyWithRange(record, key, key);
        if ((countCharacters(end, before) == 0
                || marksBefore.stream()
                    .anyMatch(other -> Markups.shareRange(other, end, edit.sites)))
            && countCharacters(end, family.text) > 0
            && !Character.isSurrogate(sliceText(family.text, end).charAt(0))
            && Stream.concat(
                    family.<Markup>getList(EntryKind.MARK).stream(),
                    listErasures(family, end.type()).stream())
                .noneMatch(other -> Markups.shareRange(other, end, edit.sites))) {
          edit.runWithoutInverses(
              () -> {
                var _ = tryExtendElement(family, end);
              });
        }
      }
    }
  }

  /** Returns the paragraph that currently shows {@code key}. */
  private long findHost(Node family, int[] key) {
    return Joins.findHost(
        edit.nodes, KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, edit.sites));
  }

  /**
   * Returns the marks with the format and a key of {@code range}, the most similar and own ones
   * first.
   */
  private Stream<Markup> streamOverlapping(Node family, Markup range, Text text) {
    return family.<Markup>getList(EntryKind.MARK).stream()
        .filter(markup -> Markups.shareRange(markup, range, edit.sites))
        .sorted(Comparator.comparing(markup -> !edit.isOwnSite(markup.id())))
        .sorted(
            Comparator.comparingInt(
                markup ->
                    countCharacters(Markups.uniteRanges(markup, range, edit.sites), text)
                        - countCharacters(
                            Markups.intersectRanges(markup, range, edit.sites), text)));
  }

  /** Returns the marks of {@code format} whose characters were all removed at {@code index}. */
  private Stream<Markup> streamEmptied(
      Node family, Markup format, Text text, int index, Text removed) {
    return Markups.listPresentAndRemoved(family).stream()
        .filter(
            markup ->
                Markups.haveSameFormat(markup, format)
                    && text.getRank(markup.first(), edit.sites) == index
                    && text.getRankAfter(markup.last(), edit.sites) == index)
        .sorted(Comparator.comparingInt(markup -> -countCharacters(markup, removed)));
  }

  /**
   * If {@code part} belongs to a resized element that it touches, extends that over it and returns
   * true.
   */
  boolean tryExtendElement(Node family, Markup part) {
    Optional<Markup> element =
        streamVersions(family, part)
            .filter(markup -> areContiguous(markup, part, family.text))
            .filter(markup -> !isOuterElement(markup, part, family.text))
            .findFirst();
    element.ifPresent(
        markup ->
            resizeMarks(family, Map.of(markup, Markups.uniteRanges(markup, part, edit.sites))));
    return element.isPresent();
  }

  /**
   * Returns whether {@code markup} contains {@code inner} and text that is older than it. A resize
   * of {@code inner} would have added only newer text.
   */
  private boolean isOuterElement(Markup markup, Markup inner, Text text) {
    return Markups.containsRange(markup, inner, edit.sites)
        && Markups.subtractRange(markup, inner, text, edit.sites).stream()
            .flatMap(rest -> Arrays.stream(sliceText(text, rest).getRuns()))
            .anyMatch(
                run ->
                    run.getSiteIndex() == SiteTable.INITIAL_SITE
                        || (run.getSiteIndex() == PackedIds.getSiteIndex(inner.id())
                            && run.getNewestId() < inner.id()));
  }

  /** Returns the marks that share keys with the same resize record as {@code part}. */
  private Stream<Markup> streamVersions(Node family, Markup part) {
    List<Markup> ranges =
        MarkResizes.listRanges(family).stream()
            .filter(range -> Markups.shareRange(range, part, edit.sites))
            .toList();
    return family.<Markup>getList(EntryKind.MARK).stream()
        .filter(
            markup ->
                ranges.stream().anyMatch(range -> Markups.shareRange(range, markup, edit.sites)));
  }

  /**
   * Returns the marks at {@code range} that others have removed from characters of {@code version}.
   */
  private Stream<Markup> streamRemoved(Node family, Markup range, Text version) {
    return Markups.listPresentAndRemoved(family).stream()
        .filter(
            markup ->
                Markups.shareRange(markup, range, edit.sites)
                    && countCharacters(markup, version) > 0);
  }

  /**
   * Moves back each end that {@code resize} moved, unless that unmarks what others typed. The
   * characters that this edit has restored get their mark again.
   */
  void revertResize(Node family, Inverse.RevertResize resize) {
    Markup before = resize.before();
    Markup after = resize.after();
    Optional<Markup> restored =
        Arrays.stream(sliceText(family.text, before).getRuns())
            .filter(run -> Arrays.stream(run.copies()).anyMatch(edit::isNew))
            .map(run -> Markups.copyWithRange(before, run.key(), run.getKey(run.length() - 1)))
            .reduce((first, second) -> Markups.uniteRanges(first, second, edit.sites));
    List<Markup> present =
        streamOverlapping(family, Markups.uniteRanges(before, after, edit.sites), family.text)
            .toList();
    if (present.isEmpty()) {
      restored.ifPresent(markup -> edit.insertEntry(family.id, markup.copy(edit.createId())));
      return;
    }
    Markup markup = present.getFirst();
    Markup reverted =
        Markups.copyWithRange(
            markup,
            revertBound(markup.first(), before.first(), after.first()),
            revertBound(markup.last(), before.last(), after.last()));
    if (edit.keys.isOrdered(reverted.last(), reverted.first())) {
      reverted = restored.orElse(markup);
    } else if (restored.isPresent() && areContiguous(reverted, restored.get(), family.text)) {
      reverted = Markups.uniteRanges(reverted, restored.get(), edit.sites);
    }
    if (Markups.subtractRange(markup, reverted, family.text, edit.sites).stream()
        .noneMatch(excluded -> hasWordOfOthers(family.text, excluded))) {
      resizeMarks(family, Map.of(markup, reverted));
    }
  }

  private boolean areContiguous(Markup first, Markup second, Text text) {
    return countCharacters(Markups.uniteRanges(first, second, edit.sites), text)
        <= countCharacters(first, text) + countCharacters(second, text);
  }

  private Text sliceText(Text text, Markup range) {
    return text.slice(
        text.getRank(range.first(), edit.sites), text.getRankAfter(range.last(), edit.sites));
  }

  /** Returns whether others have typed in {@code range}, up to a bound of the undoing author. */
  private boolean hasWordOfOthers(Text text, Markup range) {
    return Stream.of(range.first(), range.last())
            .anyMatch(key -> edit.isByUndoingAuthor(Run.getNewestId(key, 1)))
        && IntStream.range(
                text.getRank(range.first(), edit.sites),
                text.getRankAfter(range.last(), edit.sites))
            .filter(index -> PinnedUnicode.isLetterOrDigit(text.charAt(index)))
            .mapToObj(index -> text.slice(index, index + 1).getRuns()[0])
            .anyMatch(run -> !run.isRestored() && !edit.isByUndoingAuthor(run.getNewestId()));
  }

  private int[] revertBound(int[] present, int[] before, int[] after) {
    boolean isOutside =
        (edit.keys.isOrdered(present, before) && edit.keys.isOrdered(present, after))
            || (edit.keys.isOrdered(before, present) && edit.keys.isOrdered(after, present));
    return isOutside ? present : before;
  }

  /**
   * Gives each key of {@code resized}, a stored mark or that of a tombstone, the range of its
   * value. Ids decide how equal ranges nest, so the overlapping marks get new ids too, outermost
   * first.
   */
  private void resizeMarks(Node family, Map<Markup, Markup> resized) {
    List<Markup> stored = family.getList(EntryKind.MARK);
    if (resized.entrySet().stream()
        .allMatch(
            each ->
                stored.contains(each.getKey())
                    && Markups.haveSameValue(each.getKey(), each.getValue()))) {
      return;
    }
    List<Markup> recorded = MarkResizes.listRanges(family);
    List<Markup> nested =
        selectOverlapping(stored, selectOverlapping(stored, List.copyOf(resized.values())));
    List<Markup> replaced =
        Stream.concat(nested.stream(), resized.keySet().stream()).distinct().toList();
    List<Markup> pending = new ArrayList<>(replaced);
    List<Inverse.RevertResize> resizes = new ArrayList<>();
    while (!pending.isEmpty()) {
      Markup first = pending.getFirst();
      List<Markup> versions =
          pending.stream().filter(other -> areOneElement(first, other, recorded)).toList();
      pending.removeAll(versions);
      Markup before = versions.stream().filter(resized::containsKey).findFirst().orElse(first);
      Markup after =
          versions.stream()
              .filter(other -> !Markups.haveSameValue(other, before))
              .reduce(
                  resized.getOrDefault(before, before),
                  (union, other) -> Markups.uniteRanges(union, other, edit.sites));
      resizes.add(new Inverse.RevertResize(family.id, before, after));
    }
    // Between two resizes of one edit, an outer mark can be shorter than its inner one.
    if (!replaced.stream().allMatch(markup -> edit.isNew(markup.id()))) {
      resizes.sort(Comparator.comparingInt(each -> -countCharacters(each.before(), family.text)));
    }
    int inverseIndex = edit.inverses.size();
    for (Inverse.RevertResize resize : resizes) {
      if (!Markups.haveSameValue(resize.before(), resize.after())) {
        insertRecord(family, resize.before());
        edit.inverses.add(inverseIndex, resize); // An undo takes the outermost first.
      }
      insertRecord(family, resize.after());
    }
    replaced.forEach(markup -> edit.removeEntry(family.id, markup.id()));
    resizes.forEach(each -> edit.insertEntry(family.id, each.after().copy(edit.createId())));
  }

  /** Within one site, overlapping marks of one format are nested elements. */
  private boolean areOneElement(Markup first, Markup second, List<Markup> recorded) {
    if (PackedIds.getSiteIndex(first.id()) == PackedIds.getSiteIndex(second.id())) {
      return first.id() == second.id();
    }
    return Markups.haveSameValue(first, second)
        || (Markups.shareRange(first, second, edit.sites)
            && Stream.of(first, second)
                .anyMatch(
                    each ->
                        recorded.stream().anyMatch(range -> Markups.haveSameValue(range, each))));
  }

  /** Returns the {@code marks}, of any format, that share a key with one of {@code ranges}. */
  private List<Markup> selectOverlapping(List<Markup> marks, List<Markup> ranges) {
    return marks.stream()
        .filter(
            markup ->
                ranges.stream()
                    .anyMatch(
                        range ->
                            !edit.keys.isOrdered(markup.last(), range.first())
                                && !edit.keys.isOrdered(range.last(), markup.first())))
        .toList();
  }

  private void insertRecord(Node family, Markup range) {
    List<Markup> records = listEvictableRecords(family, range);
    int count = records.size();
    for (Markup other : records) {
      if (Markups.haveSameValue(other, range) && edit.isOwnSite(other.id())) {
        edit.removeEntry(family.id, other.id());
        count--;
      }
    }
    listEvictableRecords(family, range).stream()
        .filter(other -> !edit.isNew(other.id()))
        .sorted(Comparator.comparing(other -> edit.isOwnSite(other.id())))
        .limit(Math.max(0, count + 1 - MAX_RECORD_COUNT))
        .forEach(other -> edit.removeEntry(family.id, other.id()));
    edit.insertEntry(family.id, MarkResizes.createRecord(edit.createId(), range));
  }

  /**
   * Returns the records of the element at {@code range} and those of no element. A merge needs the
   * records of every other element, as a resize leaves no tombstone.
   */
  private List<Markup> listEvictableRecords(Node family, Markup range) {
    List<Markup> marks = Markups.listPresentAndRemoved(family);
    return MarkResizes.listRanges(family).stream()
        .filter(
            record ->
                Markups.shareRange(record, range, edit.sites)
                    || marks.stream()
                        .noneMatch(mark -> Markups.shareRange(record, mark, edit.sites)))
        .toList();
  }

  private int countCharacters(Markup markup, Text text) {
    return Markups.countCharacters(markup, text, edit.sites);
  }
}
