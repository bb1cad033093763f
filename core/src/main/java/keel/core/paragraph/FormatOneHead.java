package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import keel.core.Edit;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * Edits of format 1 write word changes and no head. Unless a recorded head has seen all of them,
 * one derived head stands for their merge.
 */
public final class FormatOneHead {
  private FormatOneHead() {}

  /** {@code families} are connected by joins, and so share their heads. */
  static boolean isNeeded(List<Node> families) {
    for (Node family : families) {
      if (family.hasKind(EntryKind.WORD_CHANGE)
          && !areMerged(family.getList(EntryKind.WORD_CHANGE), families)) {
        return families.stream().anyMatch(each -> each.hasKind(EntryKind.TEXT_HEAD));
      }
    }
    return false;
  }

  /**
   * Returns whether one head of {@code families} has seen all {@code changes}, or an open edit has
   * removed the heads and stored their merge.
   */
  public static boolean areMerged(List<Entry.WordChange> changes, Collection<Node> families) {
    List<Entry.TextHead> heads =
        families.stream()
            .flatMap(family -> family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD).stream())
            .toList();
    return heads.isEmpty()
        ? families.stream().anyMatch(family -> family.hasKind(EntryKind.TEXT_MERGE))
        : heads.stream()
            .anyMatch(head -> changes.stream().allMatch(change -> head.covers(change.id())));
  }

  /** Returns a head that has seen everything but the changes of upgraded sites. */
  static Entry.TextHead createHead(IntSet upgradedSites, SiteTable sites) {
    long[] context =
        IntStream.range(1, sites.size())
            .filter(site -> !upgradedSites.contains(site))
            .mapToLong(site -> PackedIds.pack(site, Edit.MAX_COUNTER))
            .toArray();
    return new Entry.TextHead(PackedIds.NONE, 0, context);
  }

  /** Returns the sites that have written an entry of a kind which format 1 lacks. */
  static IntSet findUpgradedSites(List<Node> families) {
    IntSet siteIndexes = new IntOpenHashSet(2);
    for (Node family : families) {
      for (Entry entry : family.getEntries()) {
        if (entry.kind().compareTo(EntryKind.WORD_CHANGE) > 0) {
          siteIndexes.add(PackedIds.getSiteIndex(entry.id()));
        }
      }
    }
    return siteIndexes;
  }

  /** Returns the upgraded sites, and those whose typing the recorded words show to be unseen. */
  static IntSet findUnseenSites(List<Node> families, SiteTable sites) {
    IntSet upgraded = findUpgradedSites(families);
    IntSet siteIndexes = new IntOpenHashSet(upgraded);
    for (Node family : families) {
      if (family.hasKind(EntryKind.WORD_CHANGE)) {
        siteIndexes.addAll(new FormatOneText(family, upgraded, sites).findUnseenSites());
      }
    }
    return siteIndexes;
  }
}
