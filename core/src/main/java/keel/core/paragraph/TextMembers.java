package keel.core.paragraph;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/**
 * Finds the members of a text family that a transaction may have changed. Paragraphs that are
 * written one after the other are all split from the first, so a family can have very many.
 */
public final class TextMembers {
  private final Node family;
  private final SiteTable sites;

  /** Index 0 is the first member, and index i + 1 the member of boundary i. */
  private final BitSet changedIndexes = new BitSet();

  private TextMembers(Node family, SiteTable sites) {
    this.family = family;
    this.sites = sites;
  }

  /** Returns, in key order, at least the members of {@code before} whose text or marks differ. */
  @SuppressWarnings("ReferenceEquality")
  public static LongArrayList listChanged(Node before, Node after, SiteTable sites) {
    if (!before.hasKind(EntryKind.TEXT_BOUNDARY)) {
      return LongArrayList.of(before.id);
    }
    TextMembers finder = new TextMembers(before, sites);
    if (before.text != after.text) {
      for (TextDifference splice : TextDifference.compute(before.text, after.text, sites)) {
        finder.addCharacters(before.text, splice.oldIndex(), splice.deleteCount());
        finder.addCharacters(after.text, splice.newIndex(), splice.insertCount());
      }
    }
    if (before.getEntries() != after.getEntries()) {
      finder.addMissingEntries(before, after);
      finder.addMissingEntries(after, before);
    }
    List<Entry.Boundary> boundaries = before.getBoundaries(EntryKind.TEXT_BOUNDARY);
    LongArrayList members = new LongArrayList();
    finder.changedIndexes.stream()
        .forEach(index -> members.add(index == 0 ? before.id : boundaries.get(index - 1).member()));
    return members;
  }

  private void addCharacters(Text text, int index, int count) {
    if (count > 0) {
      addKeyRange(text.getKey(index), text.getKey(index + count - 1));
    }
  }

  /** Adds the boundaries and marks that {@code node} has and {@code other} lacks. */
  private void addMissingEntries(Node node, Node other) {
    LongSet otherIds = new LongOpenHashSet(other.getEntries().length);
    // A side that the merge adds has a provisional id, which may be that of a removed boundary.
    Boundaries.KINDS.forEach(
        kind -> other.getList(kind).forEach(entry -> otherIds.add(entry.id())));
    Set<Entry> otherMarks = new HashSet<>(other.getList(EntryKind.MARK)); // A merge cuts marks.
    for (Entry entry : node.getEntries()) {
      if (entry instanceof Entry.Markup markup && !otherMarks.contains(entry)) {
        addKeyRange(markup.first(), markup.last());
      } else if (entry instanceof Entry.Boundary boundary && !otherIds.contains(entry.id())) {
        addKeyRange(boundary.key(), boundary.key());
      }
    }
  }

  private void addKeyRange(int[] first, int[] last) {
    int from = countBoundariesBefore(first);
    changedIndexes.set(from, Math.max(from, countBoundariesBefore(last)) + 1);
  }

  private int countBoundariesBefore(int[] key) {
    return family.getBoundaries(EntryKind.TEXT_BOUNDARY).countBefore(key, sites);
  }
}
