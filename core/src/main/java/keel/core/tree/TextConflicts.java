package keel.core.tree;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.Mark;
import keel.core.state.Entry.TextSide;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.text.Patch;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.TextConflict.Span;
import keel.core.tree.TextConflict.Version;

/** Presents the hidden sides in a paragraph as conflicts. Overlapping sides form one conflict. */
public final class TextConflicts {
  /** A side, and the shown text that it would replace. */
  private record Located(Patch.Item<TextSide> item, List<Span> spans, String shownText) {
    int getFrom() {
      return spans.getFirst().from();
    }

    /** Beyond its first paragraph, an offset counts one character for each break. */
    int getTo() {
      return getFrom() + shownText.length();
    }
  }

  private record Bounds(long family, IntList lower, long upperFamily, IntList upper) {
    static Bounds of(long family, TextSide side) {
      return new Bounds(
          family, IntList.of(side.lower()), side.upperFamily(), IntList.of(side.upper()));
    }
  }

  private record Paragraph(NodeText text, String characters) {}

  private final NodeSource nodes;
  private final SiteTable sites;
  private final Node node;
  private final TextResolution resolution;
  private final Long2ObjectMap<Paragraph> paragraphs = new Long2ObjectOpenHashMap<>(2);

  private TextConflicts(NodeSource nodes, Node node, Node family) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.node = node;
    resolution = TextResolution.of(nodes, family);
  }

  /** Returns false if no text that {@code family} holds or is joined to has a conflict. */
  public static boolean mayHaveConflict(Node family) {
    return family.hasDerivedText()
        || family.hasKind(EntryKind.TEXT_SIDE)
        || family.hasKind(EntryKind.WORD_CHANGE);
  }

  /** Returns the conflicts that {@code node}, which is not joined, lists; in ascending order. */
  public static List<TextConflict> findOpen(NodeSource nodes, Node node) {
    return findAmong(nodes, node, _ -> true).stream().filter(TextConflict::isDisputed).toList();
  }

  /** Considers the sides that pass {@code filter}, also if they equal the shown text. */
  public static List<TextConflict> findAmong(
      NodeSource nodes, Node node, Predicate<Patch.Item<TextSide>> filter) {
    Node family = nodes.getTextFamily(node);
    return mayHaveConflict(family)
        ? new TextConflicts(nodes, node, family).groupSides(filter)
        : List.of();
  }

  /** Returns all but the first copy of each open side that several peers have stored. */
  public static List<TextSide> listDuplicateSides(Node family) {
    Set<List<Object>> seen = new HashSet<>();
    List<TextSide> duplicates = new ArrayList<>();
    for (TextSide side : family.<TextSide>getList(EntryKind.TEXT_SIDE)) {
      String text = side.text();
      if (text != null
          && !seen.add(
              List.of(
                  Bounds.of(family.id, side), side.author(), side.winner(), text, side.marks()))) {
        duplicates.add(side);
      }
    }
    return duplicates;
  }

  /** Returns whether {@code side} may hold a key of {@code range}, or one of its bounds. */
  public static boolean touches(Patch.Item<TextSide> side, TextRange range, SiteTable sites) {
    boolean hasLower = side.family() == range.family().id;
    boolean hasUpper = side.content().upperFamily() == range.family().id;
    return (hasLower || hasUpper)
        && (!hasLower || OrderKeys.compare(side.content().lower(), range.upper(), sites) <= 0)
        && (!hasUpper || OrderKeys.compare(range.lower(), side.content().upper(), sites) <= 0);
  }

  private List<TextConflict> groupSides(Predicate<Patch.Item<TextSide>> filter) {
    List<Located> sides = new ArrayList<>();
    Map<Bounds, Located> locatedByBounds = new HashMap<>();
    for (Node family : resolution.listFamilies()) {
      List<TextSide> all = new ArrayList<>(family.getList(EntryKind.TEXT_SIDE));
      List<TextSide> closed = all.stream().filter(side -> side.text() == null).toList();
      all.addAll(WordChangeSides.listOpen(nodes, family));
      for (TextSide side : all) {
        Patch.Item<TextSide> item = new Patch.Item<>(family.id, side);
        if (side.text() != null
            && filter.test(item)
            && mayCoverNode(item)
            && closed.stream().noneMatch(other -> closes(other, side))) {
          Located first =
              locatedByBounds.computeIfAbsent(Bounds.of(family.id, side), _ -> locateSide(item));
          sides.add(new Located(item, first.spans, first.shownText));
        }
      }
    }
    sides.removeIf(side -> side.spans.isEmpty() || side.spans.getFirst().host() != node.id);
    sides.sort(Comparator.comparingInt(Located::getFrom).thenComparingInt(side -> -side.getTo()));
    List<TextConflict> conflicts = new ArrayList<>();
    for (int start = 0, end; start < sides.size(); start = end) {
      int to = sides.get(start).getTo();
      for (end = start + 1; end < sides.size() && sides.get(end).getFrom() <= to; end++) {
        to = Math.max(to, sides.get(end).getTo());
      }
      conflicts.add(createConflict(sides.subList(start, end)));
    }
    return conflicts;
  }

  /** Another peer may have stored the same conflict, perhaps with the other side shown. */
  private boolean closes(TextSide closed, TextSide side) {
    return ((closed.author() == side.author() && closed.winner() == side.winner())
            || (closed.author() == side.winner() && closed.winner() == side.author()))
        && (OrderKeys.compare(closed.lower(), side.lower(), sites) == 0
            || OrderKeys.compare(closed.upper(), side.upper(), sites) == 0);
  }

  /** Joins can put any paragraph between the bounds of a side. */
  private boolean mayCoverNode(Patch.Item<TextSide> side) {
    return resolution.getFamily(side.family()).hasKind(EntryKind.JOIN)
        || getParagraph(node).text.listSlices().stream()
            .anyMatch(slice -> touches(side, TextRange.of(slice.family(), slice.range()), sites));
  }

  private Located locateSide(Patch.Item<TextSide> item) {
    TextSide side = item.content();
    int[] lower = OrderKeys.getBoundAfter(side.lower());
    long first = findMember(item.family(), lower);
    long last = findMember(side.upperFamily(), side.upper());
    LongList hosts = listHosts(Joins.findHost(nodes, first), Joins.findHost(nodes, last));
    List<Node> shown = new ArrayList<>();
    for (long host : hosts) {
      Node visible = nodes.findVisibleNode(host);
      if (visible != null) {
        shown.add(visible);
      }
    }
    List<Span> spans = new ArrayList<>();
    for (Node host : shown.isEmpty() && hosts.contains(node.id) ? List.of(node) : shown) {
      Paragraph paragraph = getParagraph(host);
      String characters = paragraph.characters;
      int from = Math.max(0, paragraph.text.findOffset(first, lower, sites));
      int to = paragraph.text.findOffset(last, side.upper(), sites);
      to = to < 0 ? characters.length() : Math.max(from, to);
      spans.add(
          new Span(host.id, Words.findStart(characters, from), Words.findEnd(characters, to)));
    }
    while (spans.size() > 1 && spans.getLast().from() == spans.getLast().to()) {
      spans.removeLast();
    }
    while (spans.size() > 1 && spans.getFirst().from() == spans.getFirst().to()) {
      spans.removeFirst();
    }
    return new Located(item, spans, renderSpans(spans));
  }

  private TextConflict createConflict(List<Located> group) {
    int from = group.getFirst().getFrom();
    List<Span> spans =
        new ArrayList<>(
            group.stream().max(Comparator.comparingInt(Located::getTo)).orElseThrow().spans);
    spans.set(0, new Span(node.id, from, spans.getFirst().to()));
    String shownText = renderSpans(spans);
    List<Version> versions = new ArrayList<>();
    for (Located located : group) {
      TextSide side = located.item.content();
      int start = located.getFrom() - from;
      versions.add(
          new Version(
              side.author(),
              shownText.substring(0, start)
                  + side.text()
                  + shownText.substring(located.getTo() - from),
              side.marks().stream().map(mark -> mark.shift(start)).toList()));
    }
    versions.sort(
        Comparator.comparing(Version::author, sites::compareIds).thenComparing(Version::text));
    group.stream()
        .map(located -> located.item.content().winner())
        .filter(winner -> winner != PackedIds.NONE)
        .max( // An earlier winner may be hidden by now.
            Comparator.comparing(
                    (Long id) -> versions.stream().noneMatch(each -> each.author() == id))
                .thenComparing(sites::compareIds))
        .ifPresent(winner -> versions.addFirst(new Version(winner, shownText, List.<Mark>of())));
    Set<String> texts = new HashSet<>();
    versions.removeIf(version -> !texts.add(version.text()));
    return new TextConflict(spans, shownText, versions, group.stream().map(Located::item).toList());
  }

  private String renderSpans(List<Span> spans) {
    return spans.stream()
        .map(span -> paragraphs.get(span.host()).characters.substring(span.from(), span.to()))
        .collect(Collectors.joining(String.valueOf(Words.PARAGRAPH_BREAK)));
  }

  private long findMember(long family, int[] key) {
    return KeyRange.findOwner(resolution.getFamily(family), EntryKind.TEXT_BOUNDARY, key, sites);
  }

  /** Returns both paragraphs, and those that splits and separations have put between them. */
  private LongList listHosts(long first, long last) {
    Long2LongMap predecessors = new Long2LongOpenHashMap(2);
    LongList queue = LongArrayList.of(first);
    for (int index = 0; index < queue.size() && queue.getLong(index) != last; index++) {
      for (long next : listFormerTails(queue.getLong(index))) {
        if (next != first
            && predecessors.putIfAbsent(next, queue.getLong(index)) == PackedIds.NONE) {
          queue.add(next);
        }
      }
    }
    LongList hosts = LongArrayList.of(last);
    while (hosts.getLong(0) != first) {
      hosts.add(0, predecessors.getOrDefault(hosts.getLong(0), first));
    }
    return hosts;
  }

  /** The family of a {@code host} that is not fetched knows which parts follow it. */
  private LongList listFormerTails(long host) {
    Node record = Joins.findRecord(nodes, host);
    if (record != null) {
      return resolution.joins.listFormerTails(record);
    }
    for (Node family : resolution.listFamilies()) {
      if (family.getBoundaries(EntryKind.TEXT_BOUNDARY).findMember(host) >= 0) {
        return resolution.joins.listFormerTails(family, host);
      }
    }
    return LongList.of();
  }

  private Paragraph getParagraph(Node host) {
    return paragraphs.computeIfAbsent(
        host.id,
        _ -> {
          NodeText text = NodeText.of(nodes, host, resolution);
          return new Paragraph(text, text.getCharacters());
        });
  }
}
