package keel.core.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/** Recognizes authors who type at one point at the same time, and so see each other's text. */
final class LiveTyping {
  /** Authors whose latest edits are at most this far apart are typing at the same time. */
  private static final long MAX_LIVE_DISTANCE_MICROS = 10_000_000;

  /** A site spends at most this many ids on a few keys and their correction. */
  private static final int MAX_KEYSTROKE_ID_DISTANCE = 8;

  private LiveTyping() {}

  static boolean areLive(List<Branch> branches) {
    LongSummaryStatistics times =
        branches.stream().mapToLong(Branch::timestamp).summaryStatistics();
    return times.getMax() - times.getMin() <= MAX_LIVE_DISTANCE_MICROS;
  }

  /**
   * Returns whether {@code branches} are live, only inserted into {@code sentence} or backspaced
   * their own latest characters, and have no older text between their changes.
   */
  static boolean isAtOnePoint(List<Cell> sentence, List<Branch> branches) {
    if (!areLive(branches)) {
      return false;
    }
    List<Cell> text =
        sentence.stream()
            .filter(cell -> cell.text.length() > 0 && cell.countHolders(branches) > 0)
            .toList();
    List<Cell> changed =
        streamWords(text).filter(cell -> cell.countHolders(branches) < branches.size()).toList();
    Map<Integer, Long> latestIds = findLatestIds(text);
    return !changed.isEmpty()
        && streamWords(sentence).allMatch(cell -> isAtMostBackspaced(cell, latestIds))
        && !hasOlderTextBetween(text, changed);
  }

  /**
   * Returns whether {@code branches} are live, nobody changes whole words, and all their authors
   * but one only continue keys in {@code sentence} that all have seen. Hiding such a version would
   * show its word unfinished.
   */
  static boolean continuesSeenTyping(List<Cell> sentence, List<Branch> branches) {
    if (!areLive(branches)
        || streamWords(sentence)
            .anyMatch(cell -> cell.isRemovedOrRestored() && !isTypingError(cell))) {
      return false;
    }
    Map<Integer, Long> firstIds =
        sentence.stream()
            .flatMap(cell -> streamDisputedChangeIds(cell, branches))
            .collect(Collectors.toMap(PackedIds::getSiteIndex, id -> id, Math::min));
    long typistCount =
        firstIds.values().stream().filter(id -> continuesKeys(sentence, branches, id)).count();
    return typistCount >= Math.max(1, firstIds.size() - 1)
        && firstIds.values().stream().noneMatch(id -> changesWholeWords(sentence, branches, id));
  }

  /** Returns {@code branches}, with those first that have added to a number which all have. */
  static List<Branch> sortByLongerNumbers(List<Cell> sentence, List<Branch> branches) {
    List<Cell> continuations = new ArrayList<>(0);
    for (int index = 1; index < sentence.size(); index++) {
      Cell previous = sentence.get(index - 1);
      Cell cell = sentence.get(index);
      if (cell.kind == Cell.Kind.WORD
          && cell.isPlainInsertion()
          && Words.hasDigit(previous.render())
          && previous.countHolders(branches) == branches.size()
          && isNextKey(previous, cell)) {
        continuations.add(cell);
      }
    }
    return continuations.isEmpty() || !areLive(branches)
        ? branches
        : branches.stream()
            .sorted(
                Comparator.comparing(
                    branch -> continuations.stream().noneMatch(cell -> cell.isIn(branch))))
            .toList();
  }

  /**
   * Returns whether the changes from {@code firstId} on only insert finished words, or remove a
   * whole word of several characters. No other version then has an unfinished word of that site.
   */
  private static boolean changesWholeWords(
      List<Cell> sentence, List<Branch> branches, long firstId) {
    int site = PackedIds.getSiteIndex(firstId);
    StringBuilder preceding = new StringBuilder();
    StringBuilder removed = new StringBuilder();
    StringBuilder inserted = new StringBuilder();
    for (Cell cell : sentence) {
      if (cell.countHolders(branches) == 0) {
        continue;
      }
      if (isChangedBy(cell, site, branches)) {
        (cell.hasRemoval() ? removed : inserted).append(cell.render());
      } else if (removed.isEmpty() && inserted.isEmpty()) {
        preceding.append(cell.render());
      }
    }
    return !endsWithWord(preceding)
        && (Words.findEnd(removed, 0) > 1
            || (Words.findEnd(inserted, 0) > 0 && !endsWithWord(inserted)));
  }

  private static boolean endsWithWord(CharSequence text) {
    return Words.findStart(text, text.length()) < text.length();
  }

  private static boolean isChangedBy(Cell cell, int site, List<Branch> branches) {
    return streamDisputedChangeIds(cell, branches)
        .anyMatch(id -> PackedIds.getSiteIndex(id) == site);
  }

  /** Omits the changes that only a superseded head has not seen. */
  private static Stream<Long> streamDisputedChangeIds(Cell cell, List<Branch> branches) {
    return cell.listChanges().stream()
        .filter(Change::isAuthored)
        .filter(change -> !branches.stream().allMatch(branch -> change.isSeenBy(branch.head())))
        .map(Change::id);
  }

  /** Returns whether the changes from {@code firstId} on adjoin their site's preceding key. */
  private static boolean continuesKeys(List<Cell> sentence, List<Branch> branches, long firstId) {
    int site = PackedIds.getSiteIndex(firstId);
    boolean hasSeenKey = false;
    boolean hasChanges = false;
    long precedingId = Long.MIN_VALUE;
    for (Cell cell : sentence) {
      boolean isChanged = isChangedBy(cell, site, branches);
      if (cell.text.length() > 0
          && cell.getSiteIndex() == site
          && cell.getLastId() >= firstId - MAX_KEYSTROKE_ID_DISTANCE) {
        if (!hasChanges && cell.getLastId() < firstId) {
          precedingId = cell.getLastId();
        } else if (!isChanged
            && precedingId < cell.getLastId()
            && cell.getLastId() < firstId
            && cell.countHolders(branches) > 0) {
          return false; // The author has moved the caret back from this key.
        }
        hasSeenKey |= !hasChanges && cell.getLastId() < firstId && isInEachBase(cell, branches);
      } else if (isChanged || cell.countHolders(branches) == branches.size()) {
        hasSeenKey = false;
      }
      if (isChanged && !hasSeenKey) {
        return false;
      }
      hasChanges |= isChanged;
    }
    return true;
  }

  private static boolean isInEachBase(Cell cell, List<Branch> branches) {
    return branches.stream()
        .skip(1)
        .allMatch(branch -> cell.existsForBoth(branches.getFirst(), branch));
  }

  /** Returns whether the typist of {@code previous} typed {@code cell} within a few keys of it. */
  static boolean isNextKey(Cell previous, Cell cell) {
    return cell.text.length() > 0
        && cell.getSiteIndex() == previous.getSiteIndex()
        && Math.abs(cell.getFirstId() - previous.getLastId()) <= MAX_KEYSTROKE_ID_DISTANCE;
  }

  /** Returns whether only the typist of {@code cell} changed it, within a few keys of typing it. */
  static boolean isTypingError(Cell cell) {
    return streamUnseenChangeIds(cell)
        .allMatch(id -> Math.abs(id - cell.getFirstId()) <= MAX_KEYSTROKE_ID_DISTANCE);
  }

  private static Stream<Long> streamUnseenChangeIds(Cell cell) {
    return cell.listChanges().stream().filter(Change::isAuthored).map(Change::id);
  }

  /** Returns false if an author removed {@code cell}, unless it is the last that they typed. */
  private static boolean isAtMostBackspaced(Cell cell, Map<Integer, Long> latestIds) {
    List<Change> changes = cell.listChanges().stream().filter(Change::isAuthored).toList();
    int site = cell.getSiteIndex();
    return !cell.isRemovedOrRestored()
        || changes.isEmpty()
        || (changes.stream().allMatch(change -> PackedIds.getSiteIndex(change.id()) == site)
            && (isTypingError(cell) || !isTypedBefore(cell, latestIds)));
  }

  /**
   * Text is older if it is initial, if it belongs to a text around the {@code changed} cells that
   * another site typed, if its site has since typed at another point of {@code text}, or if a word
   * of another site divides it.
   */
  private static boolean hasOlderTextBetween(List<Cell> text, List<Cell> changed) {
    int from = text.indexOf(changed.getFirst());
    int to = text.indexOf(changed.getLast()) + 1;
    List<Cell> between = text.subList(from, to);
    List<Cell> after = text.subList(to, text.size());
    Set<Integer> typists = findLatestIds(changed).keySet();
    Set<Integer> olderSites =
        Stream.concat(streamWords(text.subList(0, from)), streamWords(after))
            .map(Cell::getSiteIndex)
            .filter(site -> !typists.contains(site))
            .collect(Collectors.toSet());
    Map<Integer, Long> latestIds = findLatestIds(after);
    List<Integer> siteOrder = new ArrayList<>();
    for (Cell cell : between) {
      int site = cell.getSiteIndex();
      if (site == SiteTable.INITIAL_SITE || olderSites.contains(site)) {
        return true;
      }
      if (cell.kind == Cell.Kind.WORD) {
        if (!siteOrder.contains(site)) {
          siteOrder.add(site);
        }
        if (siteOrder.getLast() != site || isTypedBefore(cell, latestIds)) {
          return true;
        }
        latestIds.put(site, cell.getLastId());
      }
    }
    return false;
  }

  private static boolean isTypedBefore(Cell cell, Map<Integer, Long> idsBySite) {
    return cell.getLastId() < idsBySite.getOrDefault(cell.getSiteIndex(), Long.MIN_VALUE);
  }

  /** Returns the id of each site's latest word character in {@code cells}. */
  private static Map<Integer, Long> findLatestIds(List<Cell> cells) {
    return streamWords(cells)
        .collect(Collectors.toMap(Cell::getSiteIndex, Cell::getLastId, Math::max, HashMap::new));
  }

  private static Stream<Cell> streamWords(List<Cell> cells) {
    return cells.stream().filter(cell -> cell.kind == Cell.Kind.WORD);
  }
}
