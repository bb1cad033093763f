package keel.core.text;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Finds the marks that the author of one version of a hunk had. It indexes the hunk at the first
 * mark, so one instance should serve all branches.
 */
final class HunkMarks {
  /** Indexes the cells of the hunk that pass a filter, by family and on demand. */
  private final class CellSelection {
    private final Predicate<Cell> filter;
    private final Long2ObjectMap<CellIndex> indexes = new Long2ObjectOpenHashMap<>(0);

    CellSelection(Predicate<Cell> filter) {
      this.filter = filter;
    }

    int countCharacters(Node family, Entry.Markup markup) {
      return indexes
          .computeIfAbsent(
              family.id,
              _ -> new CellIndex(hunk.stream().filter(filter).toList(), family.id, sites))
          .countCharacters(markup);
    }
  }

  private final List<Cell> hunk;
  private final Heads heads;
  private final SiteTable sites;
  private final CellSelection storedCells = new CellSelection(cell -> cell.isStored);
  private final Long2ObjectMap<SiteChanges> changesByFamily = new Long2ObjectOpenHashMap<>(0);
  private @Nullable SiteChanges hunkChanges;

  HunkMarks(List<Cell> hunk, Heads heads, SiteTable sites) {
    this.hunk = hunk;
    this.heads = heads;
    this.sites = sites;
  }

  /** Returns the marks of {@code cells}, which {@code branch} has, with offsets in their text. */
  List<Mark> renderMarks(List<Cell> cells, Branch branch) {
    Map<Long, List<Entry.Markup>> marksByFamily = new HashMap<>();
    Map<Entry.Markup, Mark> marks = new LinkedHashMap<>();
    int offset = 0;
    for (Cell cell : cells) {
      Node family = cell.range.family();
      for (Entry.Markup markup :
          marksByFamily.computeIfAbsent(family.id, _ -> listMarks(family, branch, cells))) {
        int from = offset + cell.text.getRank(markup.first(), sites);
        int to = offset + cell.text.getRankAfter(markup.last(), sites);
        if (from < to) {
          marks.merge(
              markup,
              new Mark(from, to, markup.type(), markup.attributes()),
              (start, end) -> new Mark(start.from(), end.to(), end.type(), end.attributes()));
        }
      }
      offset += cell.render().length();
    }
    return List.copyOf(marks.values());
  }

  /** Removes from {@code marks} those of other versions that cover a shown character. */
  void removeHiddenMarks(Node family, Branch shown, List<Entry.Markup> marks) {
    CellSelection shownCells = new CellSelection(cell -> cell.isShown);
    marks.removeIf(
        createOtherVersionFilter(family, shown)
            .and(markup -> shownCells.countCharacters(family, markup) > 0));
  }

  /**
   * Returns a test for the marks that lie within the hunk, and that their author added to another
   * version than that of {@code branch}: after a change of the hunk that the branch lacks.
   */
  private Predicate<Entry.Markup> createOtherVersionFilter(Node family, Branch branch) {
    CellSelection removedCells =
        new CellSelection(cell -> cell.isIn(branch) && cell.isRemovedOrRestored());
    return markup -> {
      if (!followsUnseenChange(family, markup, branch)
          || heads.getMarks(family).mayBeReinserted(markup, branch)) {
        return false;
      }
      int count = storedCells.countCharacters(family, markup);
      return count > 0
          && count == Markups.countCharacters(markup, family.text, sites)
          && removedCells.countCharacters(family, markup) <= 0;
    };
  }

  /**
   * One site's changes can lie in several heads: those of texts that others have joined, and those
   * of delayed requests. Some head must keep {@code markup}, so changes count only if one has seen
   * them all: those of the whole hunk, or else those of {@code family}.
   */
  private boolean followsUnseenChange(Node family, Entry.Markup markup, Branch branch) {
    if (hunkChanges == null) {
      hunkChanges = new SiteChanges(hunk);
    }
    if (!hunkChanges.hasUnseenChangeBefore(markup.id(), branch)) {
      return false;
    }
    if (hunkChanges.hasCommonViewerBefore(markup.id(), heads.size())) {
      return true;
    }
    SiteChanges changes =
        changesByFamily.computeIfAbsent(
            family.id,
            _ ->
                new SiteChanges(
                    hunk.stream().filter(cell -> cell.range.family().id == family.id).toList()));
    return changes.hasUnseenChangeBefore(markup.id(), branch)
        && changes.hasCommonViewerBefore(markup.id(), heads.size());
  }

  /** Returns the marks of {@code branch} that cover a character of {@code cells}. */
  private List<Entry.Markup> listMarks(Node family, Branch branch, List<Cell> cells) {
    FamilyMarks entries = heads.getMarks(family);
    List<Entry.Markup> marks = new ArrayList<>(family.getList(EntryKind.MARK));
    marks.removeIf(createOtherVersionFilter(family, branch));
    entries.addRemovedMarks(branch, marks);
    entries.lostMarks.forEach(lost -> Markups.addIfAbsent(marks, lost));
    addHiddenMarks(family, branch, marks);
    entries.resizedMarks.forEach(mark -> mark.selectVersion(marks, branch));
    if (!marks.isEmpty() || !entries.disputedMarks.isEmpty()) {
      CellIndex index = new CellIndex(cells, family.id, sites);
      Predicate<Entry.Markup> coversCell = markup -> index.countCharacters(markup) > 0;
      DisputedMark.selectVersions(entries.disputedMarks, branch, marks, coversCell);
    }
    return marks;
  }

  /**
   * Adds the marks of the stored sides that {@code branch} continues, unless {@code marks} has
   * them.
   */
  void addHiddenMarks(Node family, Branch branch, List<Entry.Markup> marks) {
    FamilyMarks entries = heads.getMarks(family);
    CellSelection ownCells = new CellSelection(cell -> cell.isIn(branch));
    for (Entry.Markup markup : entries.getHiddenMarks().listMarks(branch.head())) {
      if (ownCells.countCharacters(family, markup) > 0
          && marks.stream().noneMatch(other -> Markups.shareRange(other, markup, sites))
          && !DisputedMark.isRemovedIn(branch, family, markup, heads, sites)) {
        marks.add(markup);
      }
    }
  }
}
