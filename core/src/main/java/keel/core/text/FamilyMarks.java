package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** What the mark entries of one family say, whatever the hunk and the branch. */
public final class FamilyMarks {
  /** A mark that was removed with its characters. */
  private record Removal(Markup markup, MarkValue value, Change change) {}

  final List<Markup> lostMarks;
  final List<ResizedMark> resizedMarks;
  final List<DisputedMark> disputedMarks;

  /** In the order of their generations. */
  final List<MarkChange> changes;

  private final Node family;
  private final Heads heads;
  private final SiteTable sites;
  private final List<Markup> resizedRanges;
  private final List<Removal> removals = new ArrayList<>(0);
  private final Set<MarkValue> removedValues = new HashSet<>(0);

  /** For each format with a tombstone, the heads that have seen all of those. */
  private final Map<Marks.Format, BitSet> viewersByFormat = new HashMap<>(0);

  private @Nullable HiddenMarks hiddenMarks;

  public FamilyMarks(Node family, Heads heads, SiteTable sites) {
    this.family = family;
    this.heads = heads;
    changes = MarkChange.listAll(family);
    this.sites = sites;
    lostMarks = MarkBackups.listLostMarks(family, sites);
    resizedMarks = ResizedMark.listAll(family, heads, sites);
    disputedMarks = DisputedMark.listAll(family, changes, heads, sites);
    resizedRanges = MarkResizes.listRanges(family);
    for (MarkTombstone tombstone : family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      Change change = heads.getChange(family, tombstone.id());
      viewersByFormat
          .computeIfAbsent(
              getFormat(Markups.getRemovedMarkup(tombstone)),
              _ -> Change.COMMON.getViewers(heads.size()))
          .and(change.getViewers(heads.size()));
      if (!Markups.isErasure(tombstone)) {
        MarkValue value = new MarkValue(tombstone.markup());
        removedValues.add(value);
        if (!change.isCommon()) {
          removals.add(new Removal(tombstone.markup(), value, change));
        }
      }
    }
  }

  HiddenMarks getHiddenMarks() {
    if (hiddenMarks == null) {
      hiddenMarks = new HiddenMarks(family, heads);
    }
    return hiddenMarks;
  }

  /**
   * Returns whether {@code markup} may be older than its id for {@code branch}. An undo adds an
   * older mark again, and so does a resize or the removal of a part.
   */
  boolean mayBeReinserted(Markup markup, Branch branch) {
    BitSet viewers = viewersByFormat.get(getFormat(markup));
    return (viewers != null
            && (!viewers.get(branch.head()) || removedValues.contains(new MarkValue(markup))))
        || resizedRanges.stream().anyMatch(range -> Markups.shareRange(range, markup, sites));
  }

  /** Adds the marks whose removal {@code branch} has not seen, unless {@code marks} has them. */
  void addRemovedMarks(Branch branch, List<Markup> marks) {
    if (removals.isEmpty()) {
      return;
    }
    Set<MarkValue> values = new HashSet<>();
    marks.forEach(markup -> values.add(new MarkValue(markup)));
    for (Removal removal : removals) {
      if (!removal.change.isSeenBy(branch.head()) && values.add(removal.value)) {
        marks.add(removal.markup);
      }
    }
  }

  private static Marks.Format getFormat(Markup markup) {
    return new Marks.Format(markup.type(), markup.attributes());
  }
}
