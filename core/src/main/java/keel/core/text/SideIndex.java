package keel.core.text;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/** Matches the copies of a side, of which each peer that stores the same merge writes one. */
public final class SideIndex {
  /** A resolution closes only a text that its author saw, and only against the same winner. */
  private record ClosedKey(long author, long winner, String text, long baseDelta) {
    ClosedKey(TextSides entry, HiddenSide side) {
      // The id of an archived side covers its original winner.
      this(
          side.author(),
          side.isArchived() ? PackedIds.NONE : entry.winner(),
          side.text(),
          side.baseDelta());
    }

    static ClosedKey ofArchived(TextSides entry, HiddenSide side) {
      return new ClosedKey(entry, side.toArchived(entry.winner()));
    }
  }

  /** Equal for two sides of which one makes the other redundant. */
  private record OpenKey(long author, long baseDelta, String text, IntList lower, IntList upper) {
    OpenKey(TextSides entry, HiddenSide side) {
      this(
          side.author(),
          side.baseDelta(),
          side.text(),
          IntList.of(entry.lower()),
          IntList.of(entry.upper()));
    }
  }

  private final List<TextSides> entries;
  private final Set<ClosedKey> closedKeys;

  /** The authors of archived sides. Only their sides are compared by id, which costs a hash. */
  private @Nullable LongSet archivedAuthors;

  public SideIndex(Node family) {
    entries = family.getList(EntryKind.TEXT_SIDE);
    closedKeys = entries.stream().anyMatch(TextSides::isClosed) ? collectKeys(true) : Set.of();
  }

  /** Returns whether {@code closing}, once it is closed, closes {@code side} of {@code entry}. */
  public static boolean closes(TextSides closing, TextSides entry, HiddenSide side) {
    return closing.sides().stream()
        .filter(other -> other.author() == side.author())
        .anyMatch(
            other ->
                (side.isArchived() || other.isArchived())
                    ? ClosedKey.ofArchived(entry, side).equals(ClosedKey.ofArchived(closing, other))
                    : new ClosedKey(entry, side).equals(new ClosedKey(closing, other)));
  }

  public List<HiddenSide> listOpenSides(TextSides entry) {
    return closedKeys.isEmpty()
        ? entry.sides()
        : entry.sides().stream()
            .filter(side -> !closedKeys.contains(createKey(entry, side)))
            .toList();
  }

  /**
   * Returns the open entries whose sides are all closed, or are in earlier entries. All peers have
   * the entries in one order, in which a rewritten entry precedes the one that it replaces, so
   * concurrent removals leave the first copy of a side. A reopened side stays, because a peer that
   * still has it closed may be removing its earlier copies.
   */
  public List<TextSides> listRedundantEntries() {
    Set<OpenKey> keys = new HashSet<>();
    List<TextSides> redundant = new ArrayList<>();
    for (TextSides entry :
        entries.stream().sorted(Comparator.comparingInt(each -> -each.generation())).toList()) {
      int keyCount = keys.size();
      List<HiddenSide> openSides = listOpenSides(entry);
      openSides.forEach(side -> keys.add(new OpenKey(entry, side)));
      if (!entry.isClosed()
          && (entry.isReopened() ? openSides.isEmpty() : keys.size() == keyCount)) {
        redundant.add(entry);
      }
    }
    return redundant;
  }

  /** Returns the closed entries that close no side of an open one. */
  public List<TextSides> listUnusedClosedEntries() {
    Set<ClosedKey> openKeys = collectKeys(false);
    return entries.stream()
        .filter(
            entry ->
                entry.sides().stream().noneMatch(side -> openKeys.contains(createKey(entry, side))))
        .toList();
  }

  private ClosedKey createKey(TextSides entry, HiddenSide side) {
    if (archivedAuthors == null) {
      archivedAuthors = collectArchivedAuthors();
    }
    return archivedAuthors.contains(side.author())
        ? ClosedKey.ofArchived(entry, side)
        : new ClosedKey(entry, side);
  }

  private LongSet collectArchivedAuthors() {
    LongSet authors = new LongOpenHashSet(0);
    for (TextSides entry : entries) {
      if (entry.sides().getFirst().isArchived()) {
        entry.sides().forEach(side -> authors.add(side.author()));
      }
    }
    return authors;
  }

  private Set<ClosedKey> collectKeys(boolean isClosed) {
    Set<ClosedKey> keys = new HashSet<>();
    for (TextSides entry : entries) {
      if (entry.isClosed() == isClosed) {
        entry.sides().forEach(side -> keys.add(createKey(entry, side)));
      }
    }
    return keys;
  }
}
