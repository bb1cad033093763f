package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.MergeRules;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.text.Words;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Reads the text conflicts of format 1. Its edits kept no tombstones, so their characters are
 * merged, and each author's {@link Entry.WordChange word} is a side. One of those replaces a fused
 * word.
 */
public final class WordChangeSides {
  /** Format 1 took changes that lie further apart in a word as changes of two words. */
  private static final int MAX_WORD_LENGTH = 64;

  /** Concurrent changes of the offsets from {@code from} to before {@code to} of one member. */
  private record Collision(long member, List<Entry.WordChange> changes, int from, int to) {}

  private WordChangeSides() {}

  public static boolean hasCollision(Node family, SiteTable sites) {
    return family.hasKind(EntryKind.TEXT_HEAD)
        ? family.hasKind(EntryKind.WORD_CHANGE)
        : !findCollisions(family, sites).isEmpty();
  }

  /** Returns what turns the conflicts in {@code family} that nobody has dismissed into sides. */
  static Patch createPatch(NodeSource nodes, Node family, List<Node> connected) {
    if (nodes.getRules() != MergeRules.FORMAT_2
        && FormatOneHead.areMerged(family.getList(EntryKind.WORD_CHANGE), connected)) {
      return Patch.EMPTY;
    }
    Patch patch = Patch.createMutable();
    for (Collision collision : findCollisions(family, nodes.sites)) {
      if ((nodes.getRules() == MergeRules.FORMAT_2
              || (isWithinFormatOne(family, collision)
                  && !FormatOneHead.areMerged(collision.changes, connected)))
          && !isDismissed(nodes, collision.member, collision)
          && !isDismissed(nodes, Joins.findHost(nodes, collision.member), collision)) {
        if (nodes.getRules() == MergeRules.FORMAT_2) {
          addFormatTwoConflict(family, collision, nodes.sites, patch);
        } else {
          addConflict(family, collision, nodes.sites, patch);
        }
      }
    }
    if (nodes.getRules() != MergeRules.FORMAT_2
        && hasSeveralSites(family.getList(EntryKind.WORD_CHANGE))) {
      groupChanges(family, nodes.sites)
          .forEach(word -> separateWord(family, word, nodes.sites, patch));
    }
    return patch;
  }

  /** Gives an undisputed word the separators back that a concurrent edit has removed. */
  private static void separateWord(Node family, Collision word, SiteTable sites, Patch patch) {
    Entry.WordChange change = word.changes.getFirst();
    Text merged = getMergedText(family, word, sites);
    int from = merged.getRank(change.first(), sites);
    int to = merged.getRankAfter(change.last(), sites);
    if (word.changes.size() == 1 && from < to && merged.substring(from, to).equals(change.word())) {
      for (int offset : new int[] {from, to}) {
        if (Words.isInsideWord(merged.getCharacters(), offset)
            && areAdjacentInFormatOne(
                family, merged.getKey(offset - 1), merged.getKey(offset), sites)) {
          patch.insertRun(
              family.id, Patch.createProvisionalKey(merged.getKey(offset - 1), " "), " ");
        }
      }
    }
  }

  /** Returns false if a later format typed one of two keys, or removed something between them. */
  private static boolean areAdjacentInFormatOne(
      Node family, int[] left, int[] right, SiteTable sites) {
    IntSet unseenSites = FormatOneHead.findUnseenSites(List.of(family), sites);
    return !unseenSites.contains(OrderKeys.getSiteIndex(left))
        && !unseenSites.contains(OrderKeys.getSiteIndex(right))
        && family.listTombstones().stream()
            .noneMatch(
                each ->
                    OrderKeys.compare(left, each.getLastKey(), sites) < 0
                        && OrderKeys.compare(each.key(), right, sites) < 0)
        && family.<Entry.PrunedRange>getList(EntryKind.TEXT_GAP).stream()
            .noneMatch(gap -> gap.overlaps(left, right, sites));
  }

  private static boolean hasSeveralSites(List<Entry.WordChange> changes) {
    return changes.stream().map(change -> PackedIds.getSiteIndex(change.id())).distinct().count()
        > 1;
  }

  /** {@link TextHeads} merges a change with the edits of later formats. */
  private static boolean isWithinFormatOne(Node family, Collision collision) {
    return !family.hasKind(EntryKind.TEXT_HEAD) || hasSeveralSites(collision.changes);
  }

  private static void addConflict(Node family, Collision collision, SiteTable sites, Patch patch) {
    Text merged = trimSeparators(getMergedText(family, collision, sites));
    boolean isIntact = hasOnlyWholeWords(family.text, merged, collision, sites);
    List<HiddenSide> sides =
        isIntact
            ? listWordSides(collision, sites)
            : new WordChangeVersions(family, merged, collision.changes, sites).listSides();
    List<HiddenSide> complete =
        sides.stream().filter(side -> !side.text().contains(Words.UNKNOWN_TEXT)).toList();
    long winner = PackedIds.NONE;
    if (!isIntact && !hasAllWords(complete, merged)) {
      replaceText(family, merged, complete.isEmpty() ? "" : sides.getFirst().text(), patch);
      winner = complete.isEmpty() ? winner : sides.removeFirst().author();
    }
    int[] first = collision.changes.getFirst().first();
    int[] last = findLastKey(collision, sites);
    if (merged.length() > 0) {
      Comparator<int[]> order = (left, right) -> OrderKeys.compare(left, right, sites);
      first = Collections.min(List.of(first, merged.getKey(0)), order);
      last = Collections.max(List.of(last, merged.getKey(merged.length() - 1)), order);
    }
    if (!sides.isEmpty()) {
      insertSides(family, sides, winner, first, last, patch);
    }
  }

  /** The rule of {@link MergeRules#FORMAT_2}, on which the bytes of its releases depend. */
  private static void addFormatTwoConflict(
      Node family, Collision collision, SiteTable sites, Patch patch) {
    Text merged = getMergedText(family, collision, sites);
    List<HiddenSide> sides = listWordSides(collision, sites);
    long winner = PackedIds.NONE;
    if (!hasAllWords(sides, merged)
        && (Words.split(merged.getCharacters()).size() == 1
            || !family.hasKind(EntryKind.TEXT_HEAD))) {
      replaceText(family, merged, sides.getFirst().text(), patch);
      winner = sides.removeFirst().author();
      sides.addAll(
          new WordChangeVersions(family, merged, collision.changes, sites).listHeadSides());
    }
    insertSides(
        family,
        sides,
        winner,
        collision.changes.getFirst().first(),
        findLastKey(collision, sites),
        patch);
  }

  private static boolean hasAllWords(List<HiddenSide> sides, Text merged) {
    return sides.stream()
        .flatMap(side -> Words.split(side.text()).stream())
        .toList()
        .containsAll(Words.split(merged.getCharacters()));
  }

  private static void insertSides(
      Node family, List<HiddenSide> sides, long winner, int[] first, int[] last, Patch patch) {
    Entry entry =
        new Entry.TextSides(
            sides.getFirst().author(),
            winner,
            OrderKeys.getBoundBefore(first),
            family.id,
            OrderKeys.getBoundAfter(last),
            false,
            sides);
    patch.insertedEntries().add(new Patch.Item<>(family.id, entry));
  }

  /** The new characters follow the first merged one, and so lie within the marks of the word. */
  private static void replaceText(Node family, Text merged, String word, Patch patch) {
    patch.removedText().add(new Patch.Item<>(family.id, merged));
    if (!word.isEmpty()) {
      patch.insertRun(family.id, Patch.createProvisionalKey(merged.getKey(0), word), word);
    }
  }

  private static List<HiddenSide> listWordSides(Collision collision, SiteTable sites) {
    List<HiddenSide> sides = new ArrayList<>();
    collision.changes.forEach(change -> sides.add(createSide(change.id(), change.word())));
    sides.sort(Comparator.comparing(HiddenSide::author, sites::compareIds));
    return sides;
  }

  static HiddenSide createSide(long author, String text) {
    return new HiddenSide(author, text, List.of(), List.of());
  }

  private static List<Collision> findCollisions(Node family, SiteTable sites) {
    // The author of a head removed the changes that they saw, so each is concurrent with the head.
    int minChangeCount = family.hasKind(EntryKind.TEXT_HEAD) ? 1 : 2;
    if (family.getList(EntryKind.WORD_CHANGE).size() < minChangeCount) {
      return List.of();
    }
    List<Collision> collisions = groupChanges(family, sites);
    collisions.removeIf(
        each -> each.changes.size() < minChangeCount || isAgreed(family, each, sites));
    return collisions;
  }

  /** Returns the changes by word, also where a word has only one. */
  private static List<Collision> groupChanges(Node family, SiteTable sites) {
    List<Collision> collisions = new ArrayList<>();
    String text = "";
    for (Entry.WordChange change : family.<Entry.WordChange>getList(EntryKind.WORD_CHANGE)) {
      long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, change.first(), sites);
      TextSlice slice = TextSlice.of(family, member, sites);
      Collision previous =
          collisions.isEmpty() || collisions.getLast().member != member
              ? null
              : collisions.getLast();
      text = previous == null ? slice.getCharacters() : text;
      Collision next = locateChange(change, member, slice, text, sites);
      if (previous != null && collides(previous, next, sites)) {
        previous.changes.add(change);
        collisions.removeLast();
        next =
            new Collision(
                member,
                previous.changes,
                Math.min(previous.from, next.from),
                Math.max(previous.to, next.to));
      }
      collisions.add(next);
    }
    return collisions;
  }

  private static Collision locateChange(
      Entry.WordChange change, long member, TextSlice slice, String text, SiteTable sites) {
    int from = slice.findOffset(change.first(), sites);
    int to = Math.max(from, slice.findOffset(OrderKeys.getBoundAfter(change.last()), sites));
    while (from < to && Words.isSeparator(text.charAt(from))) {
      from++;
    }
    while (from < to && Words.isSeparator(text.charAt(to - 1))) {
      to--;
    }
    int start = Words.findStart(text, from);
    int end = Words.findEnd(text, to);
    boolean isWord = from < to && end - start < MAX_WORD_LENGTH;
    return new Collision(
        member, new ArrayList<>(List.of(change)), isWord ? start : from, isWord ? end : to);
  }

  private static boolean collides(Collision previous, Collision next, SiteTable sites) {
    return (next.from < next.to && next.from < previous.to)
        || OrderKeys.compare(next.changes.getFirst().first(), findLastKey(previous, sites), sites)
            <= 0;
  }

  private static int[] findLastKey(Collision collision, SiteTable sites) {
    return collision.changes.stream()
        .map(Entry.WordChange::last)
        .max((first, second) -> OrderKeys.compare(first, second, sites))
        .orElseThrow();
  }

  private static Text getMergedText(Node family, Collision collision, SiteTable sites) {
    int start = TextSlice.of(family, collision.member, sites).start();
    return family.text.slice(start + collision.from, start + collision.to);
  }

  /** Returns whether each word is that of a change, or was typed in one run with a separator. */
  private static boolean hasOnlyWholeWords(
      Text text, Text merged, Collision collision, SiteTable sites) {
    String characters = merged.getCharacters();
    for (int start = 0, end; start < characters.length(); start = end + 1) {
      end = Words.findEnd(characters, start);
      String word = characters.substring(start, end);
      int[] key = merged.getKey(start);
      if (start == end
          || collision.changes.stream().anyMatch(change -> change.word().equals(word))) {
        continue;
      }
      int from = text.getRank(key, sites);
      int to = from + word.length();
      boolean isFragment =
          collision.changes.stream().anyMatch(change -> change.word().contains(word));
      if (isFragment || !(isOneRun(text, from - 1, to) || isOneRun(text, from, to + 1))) {
        return false;
      }
    }
    return true;
  }

  private static boolean isOneRun(Text text, int from, int to) {
    return from >= 0
        && to <= text.length()
        && IntStream.range(from + 1, to)
            .allMatch(
                index ->
                    Arrays.equals(
                        text.getKey(index),
                        OrderKeys.addOffset(text.getKey(index - 1), OrderKeys.OFFSET_STEP)));
  }

  private static Text trimSeparators(Text text) {
    int[] offsets =
        IntStream.range(0, text.length())
            .filter(offset -> !Words.isSeparator(text.charAt(offset)))
            .toArray();
    return offsets.length == 0
        ? Text.EMPTY
        : text.slice(offsets[0], offsets[offsets.length - 1] + 1);
  }

  private static boolean isAgreed(Node family, Collision collision, SiteTable sites) {
    String shown = getMergedText(family, collision, sites).getCharacters();
    return collision.changes.stream().allMatch(change -> change.word().equals(shown));
  }

  private static boolean isDismissed(NodeSource nodes, long nodeId, Collision collision) {
    @Nullable Node node = Joins.findRecord(nodes, nodeId);
    List<Conflict.Side> sides =
        collision.changes.stream()
            .map(
                change ->
                    new Conflict.Side(
                        Conflict.Action.EDIT, nodes.sites.unpack(change.id()), null, null))
            .toList();
    return node != null && Dismissals.isDismissed(node, Conflict.Kind.CONCURRENT_TEXT, sides);
  }
}
