package keel.core.edit.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.PinnedUnicode;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.MarkBackups;
import keel.core.text.MarkChange;
import keel.core.text.MarkResizes;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.RangeIndex;
import keel.core.text.Words;
import keel.core.tree.TextSlice;

/** The text and marks of a family before an edit, from which it derives its {@link MarkChange}s. */
public record MarkSnapshot(EditContext edit, Text text, List<Markup> marks) {
  private record WordFormat(int start, Marks.Format format) {}

  /** Bounds the search for the ends of a number in a text without spaces. */
  private static final int MAX_NUMBER_LENGTH = 32;

  /** Records the mark changes and the heads of every text that {@code edit} has opened. */
  public static void finishTexts(EditContext edit) {
    edit.texts.finish(
        (family, former) ->
            new MarkSnapshot(edit, former.text(), former.marks()).recordChanges(family));
  }

  private void recordChanges(Node family) {
    new MarkResizer(edit).markRestoredEnds(family, text, marks);
    if (!family.getList(EntryKind.MARK).equals(marks)) {
      recordChangedNumbers(family);
    }
    // A stored merge, or a change of a wider range, can also add or remove a recorded mark.
    List<MarkChange> changes = MarkChange.listAll(family);
    RangeIndex<Markup> present =
        new RangeIndex<>(
            changes.isEmpty() ? List.of() : family.getList(EntryKind.MARK),
            Markup::first,
            Markup::last,
            edit.sites);
    for (Markup markup : MarkChange.listDistinctMarks(changes)) {
      List<MarkChange> covering =
          changes.stream().filter(each -> each.coversMark(markup, edit.sites)).toList();
      List<MarkChange> latest =
          covering.stream()
              .filter(each -> each.generation() == covering.getLast().generation())
              .toList();
      boolean isPresent =
          present.listOverlapping(markup.first(), markup.last()).stream()
              .anyMatch(other -> Markups.haveSameFormat(other, markup));
      // Concurrent undos of equal additions record no removal, so a new number records its mark.
      if (Markups.countCharacters(markup, family.text, edit.sites) > 0
          && (latest.stream().anyMatch(each -> each.isAddition() != isPresent)
              || (isPresent && latest.size() > 1 && hasChangedWord(family, markup.first())))) {
        insertChange(family, markup, isPresent);
      }
    }
    updateBackups(family);
  }

  private boolean hasChangedWord(Node family, int[] key) {
    Text word = findWord(family, key, edit.sites);
    int start = word.length() == 0 ? -1 : family.text.getRank(word.getKey(0), edit.sites);
    return TextDifference.compute(text, family.text, edit.sites).stream()
        .anyMatch(
            each ->
                each.newIndex() <= start + word.length()
                    && start <= each.newIndex() + each.insertCount());
  }

  /** Only a site's first edit after another's can meet a mark that needs a backup. */
  private void updateBackups(Node family) {
    List<Markup> remaining = new ArrayList<>(family.getList(EntryKind.MARK));
    List<Markup> lost = MarkBackups.listLostMarks(family, edit.sites);
    for (Markup backup : MarkBackups.listAll(family)) {
      if (!remaining.removeIf(markup -> Markups.haveSameValue(markup, backup))
          && !lost.contains(backup)) {
        edit.removeEntry(family.id, backup.id());
      }
    }
    List<Entry.TextHead> heads = edit.texts.listFormerHeads(family.id);
    if (heads.size() == 1 && edit.isOwnSite(heads.getFirst().id())) {
      return;
    }
    for (Markup markup : remaining) {
      if (!edit.isOwnSite(markup.id())
          && PackedIds.getSiteIndex(markup.id()) == OrderKeys.getSiteIndex(markup.first())
          && OrderKeys.getSiteIndex(markup.first()) != SiteTable.INITIAL_SITE) {
        Text word = findWord(family, markup.first(), edit.sites);
        if (Words.hasDigit(word.getCharacters())
            && Markups.countCharacters(markup, word, edit.sites) < word.length()) {
          edit.insertEntry(family.id, MarkBackups.createBackup(edit.createId(), markup));
        }
      }
    }
  }

  private void insertChange(Node family, Markup markup, boolean isAddition) {
    List<MarkChange> changes = MarkChange.listAll(family);
    long generation = changes.isEmpty() ? 0 : changes.getLast().generation() + 1;
    MarkOperations.insertErasure(
        edit, family, new MarkChange(markup, isAddition, generation).encodeMarkup());
  }

  private void recordChangedNumbers(Node family) {
    List<Markup> current = family.getList(EntryKind.MARK);
    List<Markup> resized =
        MarkResizes.listRanges(family).stream().filter(range -> edit.isNew(range.id())).toList();
    Set<WordFormat> visited = new HashSet<>();
    for (Markup markup :
        Stream.concat(subtractMarks(marks, current), subtractMarks(current, marks)).toList()) {
      if (resized.stream().anyMatch(range -> Markups.haveSameValue(range, markup))) {
        continue; // A resize belongs to a splice, which conflicts with other changes by itself.
      }
      for (int[] key : List.of(markup.first(), markup.last())) {
        Text word = findWord(family, key, edit.sites);
        if (Words.hasDigit(word.getCharacters())
            && visited.add(
                new WordFormat(
                    family.text.getRank(word.getKey(0), edit.sites),
                    new Marks.Format(markup.type(), markup.attributes())))) {
          long latestId = edit.getLatestId();
          BitSet before = Markups.computeCoverage(marks, markup, word, edit.sites);
          BitSet after = Markups.computeCoverage(current, markup, word, edit.sites);
          recordDifference(family, word, after, before, markup, true);
          recordDifference(family, word, before, after, markup, false);
          if (edit.getLatestId() != latestId || isOnPartOf(word, markup, family)) {
            edit.inverses.add(createGuard(edit.nodes, family, word));
          }
        }
      }
    }
  }

  /**
   * Beside an equal mark, the addition or removal of {@code markup} changes no character's format.
   */
  private boolean isOnPartOf(Text word, Markup markup, Node family) {
    int count = Markups.countCharacters(markup, word, edit.sites);
    return 0 < count
        && count < word.length()
        && count == Markups.countCharacters(markup, family.text, edit.sites)
        && TextDifference.compute(text, family.text, edit.sites).isEmpty();
  }

  private static Stream<Markup> subtractMarks(List<Markup> minuend, List<Markup> subtrahend) {
    Set<Long> ids = subtrahend.stream().map(Markup::id).collect(Collectors.toSet());
    return minuend.stream().filter(markup -> !ids.contains(markup.id()));
  }

  /** An undo skips this empty splice if {@code word} has changed, and its marks with it. */
  public static Inverse.RevertSplice createGuard(NodeSource nodes, Node family, Text word) {
    WordContext words = SplicedRange.of(family, word, word, nodes.sites).findSurroundings(nodes);
    return new Inverse.RevertSplice(family.id, word, word, words.before(), words.after());
  }

  public static Text findWord(Node family, int[] key, SiteTable sites) {
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, sites);
    TextSlice slice = TextSlice.of(family, member, sites);
    int index = family.text.getRank(key, sites);
    int start = Math.max(slice.start(), index - MAX_NUMBER_LENGTH);
    Text window = family.text.slice(start, Math.min(slice.end(), index + MAX_NUMBER_LENGTH));
    String characters = window.getCharacters();
    return window.slice(
        Words.findStart(characters, index - start), Words.findEnd(characters, index - start));
  }

  /** The marks of new characters belong to those, and a mark on a whole word changes no value. */
  private void recordDifference(
      Node family,
      Text word,
      BitSet minuend,
      BitSet subtrahend,
      Markup format,
      boolean isAddition) {
    BitSet offsets = (BitSet) minuend.clone();
    offsets.andNot(subtrahend);
    BitSet unchanged = new BitSet();
    for (int offset = 0; offset < word.length(); offset++) {
      unchanged.set(
          offset, !offsets.get(offset) && PinnedUnicode.isLetterOrDigit(word.charAt(offset)));
      if (TextDifference.findCommonParts(text, word.slice(offset, offset + 1), edit.sites)
          .isEmpty()) {
        offsets.clear(offset);
      }
    }
    for (int from = offsets.nextSetBit(0); from >= 0 && !unchanged.isEmpty(); ) {
      int to = offsets.nextClearBit(from);
      insertChange(
          family,
          Markups.copyWithRange(format, word.getKey(from), word.getKey(to - 1)),
          isAddition);
      from = offsets.nextSetBit(to);
    }
  }
}
