package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/**
 * One element with a {@link MarkResizes resize} that some head has not seen.
 *
 * @param extent the union of the ranges of those resizes
 */
public record ResizedMark(Node family, Markup extent, Heads heads, SiteTable sites) {
  /** The range of the element in {@code branch}; derived from records unless {@code isStored}. */
  private record Version(Branch branch, Markup range, boolean isStored) {}

  public static List<ResizedMark> listAll(Node family, Heads heads, SiteTable sites) {
    List<Markup> extents = new ArrayList<>(0);
    for (Markup range : listRanges(family, sites)) {
      if (!heads.getChange(family, range.id()).isCommon()) {
        List<Markup> overlapping =
            extents.stream().filter(other -> Markups.shareRange(other, range, sites)).toList();
        extents.removeAll(overlapping);
        extents.add(overlapping.stream().reduce(range, (a, b) -> Markups.uniteRanges(a, b, sites)));
      }
    }
    return extents.stream().map(extent -> new ResizedMark(family, extent, heads, sites)).toList();
  }

  /** The tombstone of a mark that has been resized counts as a record of its range. */
  private static List<Markup> listRanges(Node family, SiteTable sites) {
    List<Markup> recorded = MarkResizes.listRanges(family);
    Stream<Markup> removed =
        family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
            .filter(each -> !MarkResizes.isRecord(each))
            .filter(
                each ->
                    recorded.stream()
                        .anyMatch(range -> Markups.shareRange(range, each.markup(), sites)))
            .map(each -> each.markup().copy(each.id()));
    return Stream.concat(recorded.stream(), removed)
        .sorted(Comparator.comparing(Markup::id, sites::compareIds))
        .toList();
  }

  public boolean hasVersion(Markup markup) {
    return Markups.shareRange(extent, markup, sites);
  }

  /** Replaces the versions among {@code marks} by that of {@code branch}. */
  public void selectVersion(List<Markup> marks, Branch branch) {
    if (isUndivided(marks)) {
      replaceVersions(marks, findVersion(marks, branch).map(Version::range));
    }
  }

  /** Replaces the versions among {@code marks} by one mark for the shown {@code cells}. */
  public void mergeVersions(List<Markup> marks, List<Cell> cells) {
    if (isUndivided(marks)) {
      List<Version> versions =
          IntStream.range(0, heads.size())
              .mapToObj(head -> findVersion(marks, Branch.ofHead(head, 0)))
              .flatMap(Optional::stream)
              .toList();
      Stream<Markup> ranges = versions.stream().map(Version::range);
      replaceVersions(
          marks,
          versions.isEmpty() || cells.stream().anyMatch(this::isShownWithoutHead)
              ? uniteRanges(Stream.concat(ranges, marks.stream().filter(this::hasVersion)))
              : uniteRanges(ranges).flatMap(union -> trimRange(union, versions, cells)));
    }
  }

  /** After two concurrent undos, a merge can show characters of the element that no head has. */
  private boolean isShownWithoutHead(Cell cell) {
    return cell.isShown
        && cell.range.family().id == family.id
        && Markups.countCharacters(extent, cell.text, sites) > 0
        && IntStream.range(0, heads.size()).noneMatch(head -> cell.isIn(Branch.ofHead(head, 0)));
  }

  /** Returns false if a removal has left no version of the element, or separate parts of it. */
  private boolean isUndivided(List<Markup> marks) {
    List<Markup> stored = listStoredVersions(marks);
    for (Markup first : stored) {
      for (Markup second : stored) {
        if (!Markups.shareRange(first, second, sites)
            || (first.id() != second.id()
                && PackedIds.getSiteIndex(first.id()) == PackedIds.getSiteIndex(second.id()))) {
          return false;
        }
      }
    }
    return marks.stream().anyMatch(this::hasVersion);
  }

  private List<Markup> listStoredVersions(List<Markup> marks) {
    List<Markup> stored = family.getList(EntryKind.MARK);
    return marks.stream()
        .filter(each -> hasVersion(each) && stored.stream().anyMatch(s -> s.id() == each.id()))
        .toList();
  }

  /** The last stored version gives the position, as its site wrote the nested marks in order. */
  private void replaceVersions(List<Markup> marks, Optional<Markup> range) {
    List<Markup> versions = new ArrayList<>(marks.stream().filter(this::hasVersion).toList());
    List<Markup> stored = listStoredVersions(marks);
    if (range.isPresent()) {
      Markup kept = (stored.isEmpty() ? versions : stored).getLast();
      versions.remove(kept);
      if (!Markups.haveSameValue(kept, range.get())) {
        marks.set(marks.indexOf(kept), range.get().copy(kept.id()));
      }
    }
    versions.forEach(marks::remove);
  }

  private Optional<Version> findVersion(List<Markup> marks, Branch branch) {
    List<Markup> stored = listStoredVersions(marks);
    return uniteRanges(stored.stream().filter(each -> isSeenBy(each.id(), branch)))
        .map(range -> new Version(branch, range, true))
        .or(() -> deriveRange(stored, branch).map(range -> new Version(branch, range, false)));
  }

  /** Returns the range in {@code branch} of a mark that others have replaced by {@code stored}. */
  private Optional<Markup> deriveRange(List<Markup> stored, Branch branch) {
    Map<Integer, Markup> lastSeenBySite = new HashMap<>();
    Map<Integer, Markup> firstUnseenBySite = new HashMap<>();
    for (Markup range : listRanges(family, sites)) {
      if (Markups.shareRange(range, extent, sites) && isSeenBy(range.id(), branch)) {
        lastSeenBySite.put(PackedIds.getSiteIndex(range.id()), range);
      } else if (Markups.shareRange(range, extent, sites)) {
        firstUnseenBySite.putIfAbsent(PackedIds.getSiteIndex(range.id()), range);
      }
    }
    Optional<Markup> base =
        firstUnseenBySite.values().stream().reduce((a, b) -> Markups.intersectRanges(a, b, sites));
    Markup limit = uniteRanges(Stream.concat(Stream.of(extent), stored.stream())).orElseThrow();
    // A site's next resize gives the record of its former range a new id.
    Stream<Markup> renewed =
        firstUnseenBySite.values().stream()
            .filter(range -> isTypedIn(range.first(), branch) && isTypedIn(range.last(), branch));
    return uniteRanges(
            Stream.of(base.stream(), lastSeenBySite.values().stream(), renewed)
                .flatMap(ranges -> ranges))
        .map(range -> Markups.intersectRanges(range, limit, sites))
        .filter(range -> Markups.shareRange(range, range, sites) && !isRemovedIn(range, branch));
  }

  private boolean isRemovedIn(Markup range, Branch branch) {
    return family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
        .anyMatch(
            each ->
                Markups.containsRange(Markups.getRemovedMarkup(each), range, sites)
                    && !heads.getChange(family, each.id()).isCommon()
                    && isSeenBy(each.id(), branch));
  }

  /** Excludes from each end of {@code union} the shown characters that no author has marked. */
  private Optional<Markup> trimRange(Markup union, List<Version> versions, List<Cell> cells) {
    int[] first = null;
    int[] last = union.last();
    boolean endsUnmarked = false;
    for (Cell cell : cells) {
      if (!cell.isShown || cell.range.family().id != family.id) {
        continue;
      }
      int from = cell.text.getRank(union.first(), sites);
      int to = cell.text.getRankAfter(union.last(), sites);
      if (from < to) {
        BitSet marked = computeCoverage(cell, versions);
        if (!marked.isEmpty()) {
          if (first == null) {
            first =
                marked.get(from) && !endsUnmarked
                    ? union.first()
                    : cell.text.getKey(marked.nextSetBit(0));
          }
          last = cell.text.getKey(marked.length() - 1);
        }
        endsUnmarked = !marked.get(to - 1);
      }
    }
    if (first == null) {
      return endsUnmarked ? Optional.empty() : Optional.of(union);
    }
    return Optional.of(Markups.copyWithRange(union, first, endsUnmarked ? last : union.last()));
  }

  /** A derived version counts only for a {@code cell} that no branch with a stored one has. */
  private BitSet computeCoverage(Cell cell, List<Version> versions) {
    List<Version> owners = versions.stream().filter(each -> cell.isIn(each.branch)).toList();
    boolean hasStored = owners.stream().anyMatch(Version::isStored);
    BitSet offsets = new BitSet();
    for (Version owner : owners) {
      if (owner.isStored == hasStored) {
        offsets.set(
            cell.text.getRank(owner.range.first(), sites),
            cell.text.getRankAfter(owner.range.last(), sites));
      }
    }
    return offsets;
  }

  private Optional<Markup> uniteRanges(Stream<Markup> ranges) {
    return ranges.reduce((first, second) -> Markups.uniteRanges(first, second, sites));
  }

  private boolean isTypedIn(int[] key, Branch branch) {
    return OrderKeys.getSiteIndex(key) == SiteTable.INITIAL_SITE
        || isSeenBy(Run.getNewestId(key, 1), branch);
  }

  private boolean isSeenBy(long id, Branch branch) {
    return heads.getChange(family, id).isSeenBy(branch.head());
  }
}
