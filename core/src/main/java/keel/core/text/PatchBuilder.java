package keel.core.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/** Turns the cells that a merge shows into a {@link Patch}. */
final class PatchBuilder {
  /** Above the digits of the keys that are typed directly before a character. */
  private static final int SPACE_DIGIT = 1 << 22;

  private final List<Cell> cells;
  private final Heads heads;
  private final SiteTable sites;
  private final Map<Long, MarkMerger> marksByFamily = new LinkedHashMap<>();
  private final Patch patch = Patch.createMutable();

  PatchBuilder(List<Cell> cells, Heads heads, SiteTable sites) {
    this.cells = cells;
    this.heads = heads;
    this.sites = sites;
  }

  Patch build(List<Hunk> textHunks) {
    List<Hunk> hunks = new ArrayList<>(textHunks);
    SideExtender extender = new SideExtender(cells, hunks, heads, sites);
    for (Cell cell : cells) {
      Node family = cell.range.family();
      marksByFamily.computeIfAbsent(family.id, _ -> new MarkMerger(family, heads, sites));
    }
    for (MarkMerger marks : marksByFamily.values()) {
      UndoRecords.listWithdrawnBases(marks.family, cells, heads, sites, extender, patch);
    }
    addMarks(hunks);
    for (int index = 0; index < cells.size(); ) {
      Cell cell = cells.get(index);
      if (cell.isShown && cell.kind == Cell.Kind.WORD) {
        index = addWord(index);
      } else {
        addCell(cell, cell.isShown);
        index++;
      }
    }
    hunks.forEach(hunk -> new SideBuilder(cells, hunk, heads, sites).addSides(patch));
    for (MarkMerger marks : marksByFamily.values()) {
      Confirmations.openOverridden(marks.family, cells, heads, sites, extender, patch);
      extender.extendSides(marks.family, patch);
    }
    return patch;
  }

  /**
   * Adds the shown word that starts at {@code start}, and returns the index after it. No text can
   * change the tree, so a word is kept whole before a stored break that its author lacked, and a
   * space replaces a break that only its author had.
   */
  private int addWord(int start) {
    Cell last = cells.get(start);
    StringBuilder moved = new StringBuilder();
    boolean isAfterStoredBreak = false;
    boolean isAfterShownBreak = false;
    int index = start;
    for (; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      boolean isWordPart = cell.isShown && cell.kind == Cell.Kind.WORD;
      if (cell.kind == Cell.Kind.BREAK) {
        isAfterStoredBreak |= cell.isStored;
        isAfterShownBreak |= cell.isShown;
      } else if (isWordPart && index > start && (isAfterShownBreak || cell.needsSpaceBefore)) {
        if (!isAfterStoredBreak) {
          addSpace(last, cell);
        }
        break;
      } else if (cell.isShown && !cell.isWordPart()) {
        break;
      } else if (isWordPart && isAfterStoredBreak) {
        moved.append(cell.render());
        addCell(cell, false);
      } else {
        addCell(cell, cell.isShown);
        last = isWordPart ? cell : last;
      }
    }
    if (!moved.isEmpty()) {
      addProvisional(last, moved.toString());
    }
    return index;
  }

  private void addCell(Cell cell, boolean isShown) {
    if (isShown == cell.isStored || cell.text.length() == 0) {
      return;
    }
    Node family = cell.range.family();
    (isShown ? patch.insertedText() : patch.removedText())
        .add(new Patch.Item<>(family.id, cell.text));
  }

  private void addMarks(List<Hunk> hunks) {
    cells.stream()
        .filter(cell -> cell.isShown && cell.isRemovedOrRestored())
        .collect(Collectors.groupingBy(cell -> marksByFamily.get(cell.range.family().id)))
        .forEach(MarkMerger::restoreMarks);
    for (Hunk hunk : hunks) {
      if (hunk.showsFirstSide() && hunk.sides().size() > 1) {
        HunkMarks hunkMarks = new HunkMarks(cells.subList(hunk.from(), hunk.to()), heads, sites);
        marksByFamily
            .values()
            .forEach(marks -> marks.showMarksOf(hunkMarks, hunk.sides().getFirst()));
      }
    }
    MarkConflicts conflicts = new MarkConflicts(cells, heads);
    marksByFamily.values().forEach(marks -> marks.addToPatch(patch, conflicts, hunks));
  }

  /**
   * The key of the space depends on {@code right} alone, so two authors who store it store one
   * character. Its offset is the negation of that of {@code right}, which no other key has.
   */
  private void addSpace(Cell left, Cell right) {
    int[] rightKey = right.getFirstKey();
    int[] key =
        OrderKeys.appendSegment(
            OrderKeys.addOffset(rightKey, -1),
            rightKey.length,
            SPACE_DIGIT,
            OrderKeys.getSiteIndex(rightKey),
            -OrderKeys.getOffset(rightKey));
    Node family = right.range.family();
    if ((left.range.equals(right.range)
            ? OrderKeys.compare(left.getLastKey(), key, sites) < 0
            : right.range.containsKey(key, sites))
        && family.text.getRank(key, sites) == family.text.getRankAfter(key, sites)) {
      patch.insertRun(family.id, key, " ");
    } else {
      addProvisional(left, " ");
    }
  }

  private void addProvisional(Cell previous, String characters) {
    int[] key = Patch.createProvisionalKey(previous.getLastKey(), characters);
    patch.insertRun(previous.range.family().id, key, characters);
  }
}
