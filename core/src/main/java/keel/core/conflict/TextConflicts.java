package keel.core.conflict;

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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.Mark;
import keel.core.MergeRules;
import keel.core.conflict.TextConflict.Span;
import keel.core.conflict.TextConflict.Version;
import keel.core.legacy.LegacyTextMerger;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.TextDifference;
import keel.core.paragraph.TextResolution;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Marks;
import keel.core.text.Patch;
import keel.core.text.SideIndex;
import keel.core.text.TextRange;
import keel.core.text.UndoRecords;
import keel.core.text.Words;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Presents the hidden sides in a paragraph as conflicts. Overlapping sides form one conflict. */
public final class TextConflicts {
  /** The open sides of an entry, and the shown text that each would replace. */
  private record Located(
      Patch.Item<TextSides> item,
      List<HiddenSide> sides,
      List<Span> spans,
      List<Span> deletedSpans,
      String shownText) {
    int getFrom() {
      return spans.getFirst().from();
    }

    /** Beyond its first paragraph, an offset counts one character for each break. */
    int getTo() {
      return getFrom() + shownText.length();
    }
  }

  private record Bounds(long family, IntList lower, long upperFamily, IntList upper) {
    static Bounds of(long family, TextSides side) {
      return new Bounds(
          family, IntList.of(side.lower()), side.upperFamily(), IntList.of(side.upper()));
    }
  }

  private record Paragraph(NodeText text, String characters) {}

  private final NodeSource nodes;
  private final SiteTable sites;
  private final Node node;
  private final boolean includesDeleted;
  private final TextResolution resolution;
  private final Long2ObjectMap<Paragraph> paragraphs = new Long2ObjectOpenHashMap<>(2);

  private TextConflicts(NodeSource nodes, Node node, Node family, boolean includesDeleted) {
    this.includesDeleted = includesDeleted;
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

  /**
   * As {@link #findOpen}, but with {@link TextConflict#deletedSpans}, which may read the archive.
   */
  public static List<TextConflict> findResolvable(NodeSource nodes, Node node) {
    return new TextConflicts(nodes, node, nodes.getTextFamily(node), true)
        .groupSides(_ -> true).stream().filter(TextConflict::isDisputed).toList();
  }

  /** Considers the sides that pass {@code filter}, also if they equal the shown text. */
  public static List<TextConflict> findAmong(
      NodeSource nodes, Node node, Predicate<Patch.Item<TextSides>> filter) {
    Node family = nodes.getTextFamily(node);
    return mayHaveConflict(family)
        ? new TextConflicts(nodes, node, family, false).groupSides(filter)
        : List.of();
  }

  /**
   * Returns what {@code nodes} show in the range of {@code item}, which they need not hold; or null
   * if no join connects its ends.
   */
  public static @Nullable Version readRange(NodeSource nodes, Patch.Item<TextSides> item) {
    Node family = nodes.getNode(item.family());
    int[] lower = OrderKeys.getBoundAfter(item.content().lower());
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, lower, nodes.sites);
    TextConflicts reader =
        new TextConflicts(nodes, nodes.getNode(Joins.findHost(nodes, member)), family, false);
    if (!reader.resolution.hasFamily(item.content().upperFamily())) {
      return null;
    }
    Located range = reader.locateSide(item);
    return new Version(item.content().winner(), range.shownText, reader.readMarks(range.spans));
  }

  /** Returns whether {@code side} may hold a key of {@code range}, or one of its bounds. */
  public static boolean touches(Patch.Item<TextSides> side, TextRange range, SiteTable sites) {
    boolean hasLower = side.family() == range.family().id;
    boolean hasUpper = side.content().upperFamily() == range.family().id;
    return (hasLower || hasUpper)
        && (!hasLower || OrderKeys.compare(side.content().lower(), range.upper(), sites) <= 0)
        && (!hasUpper || OrderKeys.compare(range.lower(), side.content().upper(), sites) <= 0);
  }

  private List<TextConflict> groupSides(Predicate<Patch.Item<TextSides>> filter) {
    List<Located> sides = new ArrayList<>();
    Map<Bounds, Located> locatedByBounds = new HashMap<>();
    for (Node family : resolution.listFamilies()) {

      SideIndex index = new SideIndex(family);

      for (TextSides side : family.<TextSides>getList(EntryKind.TEXT_SIDE)) {
        Patch.Item<TextSides> item = new Patch.Item<>(family.id, side);
        List<HiddenSide> open =
            filter.test(item) && resolution.hasFamily(side.upperFamily())
                ? index.listOpenSides(side)
                : List.of();
        TextSides range = includeShownSources(family, side.withSides(open));
        if (!open.isEmpty() && mayCoverNode(new Patch.Item<>(family.id, range))) {
          Located first =
              locatedByBounds.computeIfAbsent(
                  Bounds.of(family.id, range), _ -> locateSide(new Patch.Item<>(family.id, range)));
          sides.add(new Located(item, open, first.spans, first.deletedSpans, first.shownText));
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

  /** A merge can show characters of a side again, outside the bounds that later typing gave it. */
  private TextSides includeShownSources(Node family, TextSides entry) {
    if (nodes.getRules() == MergeRules.FORMAT_2
        || entry.upperFamily() != family.id
        || family.hasKind(EntryKind.JOIN)) {
      return entry;
    }
    int[] lower = entry.lower();
    int[] upper = entry.upper();
    for (HiddenSide side : entry.sides()) {
      for (HiddenSide.Source source : side.sources()) {
        if (OrderKeys.compare(lower, source.run().key(), sites) < 0) {
          continue;
        }
        for (Text shown : listShownParts(family, side, source)) {
          if (OrderKeys.compare(shown.getKey(0), lower, sites) <= 0) {
            lower = OrderKeys.getBoundBefore(shown.getKey(0));
          }
        }
      }
      for (HiddenSide.Source source : side.sources()) {
        int[] last = source.run().getKey(source.run().length() - 1);
        if (OrderKeys.compare(last, upper, sites) < 0) {
          continue;
        }
        for (Text shown : listShownParts(family, side, source)) {
          int[] end = OrderKeys.getBoundAfter(shown.getKey(shown.length() - 1));
          upper = OrderKeys.compare(upper, end, sites) < 0 ? end : upper;
        }
      }
    }
    return new TextSides(
        entry.id(), entry.winner(), lower, family.id, upper, entry.isClosed(), entry.sides());
  }

  private List<Text> listShownParts(Node family, HiddenSide side, HiddenSide.Source source) {
    Text text = Text.fromRuns(side.getCharacters(source), new Run[] {source.run()});
    return TextDifference.findCommonParts(family.text, text, sites);
  }

  /** Joins can put any paragraph between the bounds of a side. */
  private boolean mayCoverNode(Patch.Item<TextSides> side) {
    return resolution.getFamily(side.family()).hasKind(EntryKind.JOIN)
        || getParagraph(node).text.listSlices().stream()
            .anyMatch(slice -> touches(side, TextRange.of(slice.family(), slice.range()), sites));
  }

  private Located locateSide(Patch.Item<TextSides> item) {
    TextSides side = item.content();
    int[] lower = OrderKeys.getBoundAfter(side.lower());
    long first = findMember(item.family(), lower);
    long last = findMember(side.upperFamily(), side.upper());
    LongList hosts = listHosts(findHost(first), findHost(last));
    List<Node> shown = new ArrayList<>();
    for (long host : hosts) {
      Node visible = host == node.id ? node : nodes.findVisibleNode(host);
      if (visible != null && visible.state.isVisible()) {
        shown.add(visible);
      }
    }
    List<Span> spans = new ArrayList<>();
    for (Node host : shown.isEmpty() && hosts.contains(node.id) ? List.of(node) : shown) {
      spans.addAll(findSpans(host, side, first, last));
    }
    List<Span> deletedSpans = new ArrayList<>(0);
    for (long host : hosts) {
      Node record =
          includesDeleted && spans.stream().noneMatch(span -> span.host() == host)
              ? Joins.findRecord(nodes, host)
              : null;
      if (record != null && !record.state.isVisible() && !Joins.isJoined(nodes, record)) {
        deletedSpans.add(findSpan(record, side, first, last));
      }
    }
    keepSpanOfSources(side, spans);
    while (spans.size() > 1 && spans.getLast().from() == spans.getLast().to()) {
      spans.removeLast();
    }
    while (spans.size() > 1
        && spans.getFirst().from() == spans.getFirst().to()
        && !hasFirstSource(spans.getFirst(), side)) {
      spans.removeFirst();
    }
    return new Located(item, side.sides(), spans, deletedSpans, renderSpans(spans));
  }

  /**
   * Returns two spans if a move and a join have put {@code first} at the end, after {@code last}.
   */
  private List<Span> findSpans(Node host, TextSides side, long first, long last) {
    Span span = findSpan(host, side, first, last);
    Paragraph paragraph = getParagraph(host);
    String characters = paragraph.characters;
    if (nodes.getRules() != MergeRules.FORMAT_2
        && first != last
        && paragraph.text.segments().getLast().member().id == first) {
      int from = paragraph.text.findOffset(last, TextRange.MIN_KEY, sites);
      int to = paragraph.text.findOffset(last, side.upper(), sites);
      to = Words.isInsideWord(characters, to) ? Words.findEnd(characters, to) : to;
      if (from < to && !Words.isInsideWord(characters, from) && to <= span.from()) {
        // Another side in this paragraph could not be placed among two spans.
        if (!LegacyTextMerger.implementsRules(nodes.getRules())
            && Words.split(characters.substring(to, span.from())).isEmpty()) {
          return List.of(new Span(host.id, from, characters.length()));
        }
        return List.of(
            new Span(host.id, span.from(), characters.length()), new Span(host.id, from, to));
      }
    }
    return List.of(span);
  }

  /** The members {@code first} and {@code last} hold the bounds of {@code side}. */
  private Span findSpan(Node host, TextSides side, long first, long last) {
    Paragraph paragraph = getParagraph(host);
    String characters = paragraph.characters;
    int from =
        Math.max(0, paragraph.text.findOffset(first, OrderKeys.getBoundAfter(side.lower()), sites));
    int to = paragraph.text.findOffset(last, side.upper(), sites);
    to = to < 0 ? characters.length() : Math.max(from, to);
    return new Span(host.id, Words.findStart(characters, from), Words.findEnd(characters, to));
  }

  /** Does not decode the record of {@link #node} again for each of its sides. */
  private long findHost(long member) {
    return member == node.id ? Joins.findHost(nodes, node) : Joins.findHost(nodes, member);
  }

  private TextConflict createConflict(List<Located> group) {
    int from = group.getFirst().getFrom();
    List<Span> spans =
        new ArrayList<>(
            group.stream().max(Comparator.comparingInt(Located::getTo)).orElseThrow().spans);
    spans.set(0, new Span(node.id, from, spans.getFirst().to()));
    String shownText = renderSpans(spans);
    String words = shownText.replace(Words.PARAGRAPH_BREAK, ' ');
    boolean comparesMarks = nodes.getRules() != MergeRules.FORMAT_2;
    List<Mark> shownMarks = comparesMarks ? readMarks(spans) : List.of();
    ConflictVersions versions =
        new ConflictVersions(shownText, shownMarks, nodes.getRules(), sites);
    for (Located located : group) {
      TextSides entry = located.item.content();
      int prefixLength =
          countJoinedCharacters(
              located.spans.getFirst(),
              located.item.family(),
              OrderKeys.getBoundAfter(entry.lower()),
              false);
      int suffixLength =
          countJoinedCharacters(located.spans.getLast(), entry.upperFamily(), entry.upper(), true);
      int start = located.getFrom() - from + prefixLength;
      // After a move, two sides can span different paragraphs, so one's end may lie in a word.
      int end = Math.max(start, Words.findEnd(words, located.getTo() - from) - suffixLength);
      for (HiddenSide stored : located.sides) {
        versions.addSide(
            JoinedWords.addSpaces(stored, prefixLength > 0, suffixLength > 0), start, end);
      }
    }
    Optional<Version> shown =
        group.stream()
            .map(located -> located.item.content().winner())
            .filter(winner -> winner != PackedIds.NONE)
            .max( // An earlier winner may be hidden by now.
                Comparator.comparing((Long id) -> !versions.hasAuthor(id))
                    .thenComparing(sites::compareIds))
            .map(
                winner ->
                    UndoRecords.findShownAuthor(
                        resolution.getFamily(group.getFirst().item.family()), winner, shownText))
            .map(winner -> new Version(winner, shownText, shownMarks));
    return new TextConflict(
        spans,
        group.stream().flatMap(located -> located.deletedSpans.stream()).distinct().toList(),
        shownText,
        comparesMarks ? shownMarks : null,
        versions.listDistinct(shown.orElse(null)),
        group.stream().map(Located::item).toList());
  }

  /** See {@link JoinedWords#countCharacters}. */
  private int countJoinedCharacters(Span span, long family, int[] key, boolean isAfter) {
    Paragraph paragraph = paragraphs.get(span.host());
    return paragraph.text.segments().size() == 1 || nodes.getRules() == MergeRules.FORMAT_2
        ? 0
        : new JoinedWords(paragraph.text, paragraph.characters, resolution.getPatches(), sites)
            .countCharacters(span, findMember(family, key), key, isAfter);
  }

  private List<Mark> readMarks(List<Span> spans) {
    List<Mark> marks = new ArrayList<>();
    int offset = 0;
    for (Span span : spans) {
      marks.addAll(
          Marks.sliceMarks(
              paragraphs.get(span.host()).text.getMarks(sites), span.from(), span.to(), offset));
      offset += span.to() - span.from() + 1;
    }
    return marks;
  }

  /** An empty range lies where the side's characters do, so that a choice can restore them. */
  private void keepSpanOfSources(TextSides entry, List<Span> spans) {
    List<HiddenSide.Source> sources = entry.sides().getFirst().sources();
    if (nodes.getRules() != MergeRules.FORMAT_2
        && spans.size() > 1
        && !sources.isEmpty()
        && spans.stream().allMatch(span -> span.from() == span.to())) {
      long host =
          Joins.findHost(
              nodes, findMember(sources.getFirst().family(), sources.getFirst().run().key()));
      if (spans.stream().anyMatch(span -> span.host() == host)) {
        spans.removeIf(span -> span.host() != host);
      }
    }
  }

  private boolean hasFirstSource(Span span, TextSides entry) {
    return nodes.getRules() != MergeRules.FORMAT_2
        && entry.sides().stream()
            .flatMap(side -> side.sources().stream().limit(1))
            .anyMatch(
                source -> findHost(findMember(source.family(), source.run().key())) == span.host());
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
