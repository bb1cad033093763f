package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.Conflict;
import keel.core.state.Entry;
import keel.core.state.Entry.SideTypist;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.TextRange;

/** Credits the shown side of a text conflict to the latest author whose change it still has. */
public final class SideTypists {
  /** A contended range has a winner for each stored merge, but lists only one of them. */
  private static final int MAX_WINNER_COUNT = 2;

  private SideTypists() {}

  /** {@code family} is that of the node which lists {@code conflict}; it is not read again. */
  static List<Conflict.Side> createSides(NodeSource nodes, Node family, TextConflict conflict) {
    List<Conflict.Side> sides = new ArrayList<>(conflict.createSides(nodes.sites));
    TextConflict.Version shown = conflict.versions().getFirst();
    conflict.entries().stream()
        .filter(item -> shown.hidden() == null && item.content().winner() == shown.author())
        .mapToLong(
            item ->
                findAuthor(
                    item.family() == family.id ? family : nodes.getNode(item.family()),
                    item.content(),
                    nodes.sites))
        .filter(author -> author != shown.author())
        .findFirst()
        .ifPresent(
            author ->
                sides.set(
                    0,
                    new Conflict.Side(
                        Conflict.Action.EDIT,
                        nodes.sites.unpack(author),
                        shown.text(),
                        null,
                        shown.marks())));
    return sides;
  }

  /** Returns {@code listed} with the concurrent edits of its sides, instead of a later typist. */
  public static Conflict creditMergedAuthors(NodeSource nodes, Conflict listed) {
    return listed.kind() != Conflict.Kind.CONCURRENT_TEXT
        ? listed
        : TextConflicts.findOpen(nodes, nodes.getNode(nodes.sites.pack(listed.node()))).stream()
            .filter(conflict -> conflict.spans().getFirst().from() == listed.from())
            .map(conflict -> conflict.createSides(nodes.sites).getFirst().entry())
            .findFirst()
            .map(
                entry -> {
                  List<Conflict.Side> sides = new ArrayList<>(listed.sides());
                  Conflict.Side shown = sides.getFirst();
                  sides.set(
                      0,
                      new Conflict.Side(shown.action(), entry, shown.value(), null, shown.marks()));
                  return listed.withSides(sides);
                })
            .orElse(listed);
  }

  /** Returns an id of the author of the side that is shown instead of those of {@code entry}. */
  public static long findAuthor(Node family, Entry.TextSides entry, SiteTable sites) {
    return listTypists(family, entry.winner(), sites).stream()
        .filter(typist -> hasChange(family, entry, typist, sites))
        .mapToLong(SideTypist::id)
        .findFirst()
        .orElse(entry.winner());
  }

  /**
   * Returns, for each group of overlapping {@code entries}, the winners that its conflict would
   * list first: those without a hidden side, by descending id.
   */
  public static LongSet selectShownWinners(
      Node family, List<Entry.TextSides> entries, SiteTable sites) {
    List<Entry.TextSides> sorted = new ArrayList<>(entries);
    sorted.sort((a, b) -> OrderKeys.compare(a.lower(), b.lower(), sites));
    LongSet selected = new LongOpenHashSet();
    for (int start = 0, end; start < sorted.size(); start = end) {
      int[] upper = sorted.get(start).lower();
      end = start;
      do {
        Entry.TextSides entry = sorted.get(end++);
        int[] own = entry.upperFamily() == family.id ? entry.upper() : TextRange.MAX_KEY;
        upper = OrderKeys.compare(upper, own, sites) < 0 ? own : upper;
      } while (end < sorted.size() && OrderKeys.compare(sorted.get(end).lower(), upper, sites) < 0);
      selected.addAll(selectWinners(sorted.subList(start, end), sites));
    }
    return selected;
  }

  private static LongSet selectWinners(List<Entry.TextSides> group, SiteTable sites) {
    LongSet winners = LongOpenHashSet.toSet(group.stream().mapToLong(Entry.TextSides::winner));
    if (winners.size() <= MAX_WINNER_COUNT) {
      return winners;
    }
    LongSet unhidden = new LongOpenHashSet(winners);
    group.forEach(entry -> entry.sides().forEach(side -> unhidden.remove(side.author())));
    return LongOpenHashSet.toSet(
        winners
            .longStream()
            .boxed()
            .sorted(
                Comparator.comparing((Long id) -> unhidden.contains(id.longValue()))
                    .thenComparing(sites::compareIds)
                    .reversed())
            .limit(MAX_WINNER_COUNT)
            .mapToLong(Long::longValue));
  }

  /** Returns the latest first. */
  public static List<SideTypist> listTypists(Node family, long winner, SiteTable sites) {
    EntryOrder order = new EntryOrder(sites);
    return family.<SideTypist>getList(EntryKind.SIDE_TYPIST).stream()
        .filter(typist -> typist.winner() == winner)
        .sorted((a, b) -> order.compareTimes(b.timestamp(), b.id(), a.timestamp(), a.id()))
        .toList();
  }

  private static boolean hasChange(
      Node family, Entry.TextSides entry, SideTypist typist, SiteTable sites) {
    Text text = family.text;
    int[] removedKey = typist.removedKey();
    if (removedKey != null
        && text.getRank(removedKey, sites) == text.getRankAfter(removedKey, sites)) {
      return true;
    }
    int start = text.getRankAfter(entry.lower(), sites);
    int end = entry.upperFamily() == family.id ? text.getRank(entry.upper(), sites) : text.length();
    for (Run run : text.slice(start, Math.max(start, end)).getRuns()) {
      if (run.getSiteIndex() == PackedIds.getSiteIndex(typist.id())
          && run.getNewestId() >= typist.firstId()) {
        return true;
      }
    }
    return false;
  }
}
