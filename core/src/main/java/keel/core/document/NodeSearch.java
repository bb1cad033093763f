package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.Id;
import keel.core.NodeStore;
import keel.core.NodeView;
import keel.core.codec.NodeDecoder;
import keel.core.conflict.RowCopies;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.search.AnchorFilter;
import keel.core.search.SearchText;
import keel.core.search.TermFilter;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.TextSlice;

/**
 * One search of the visible manual, by a scan of the stored records; journal/editor-search.md
 * compares that with an index. The scan only selects candidates. Each is then read from the
 * snapshot, so a superseded record costs time but gives no wrong hit. Used by one thread.
 */
public final class NodeSearch {
  /** The lowest ids of one kind of hit. They do not depend on the order of the scan. */
  private static final class Hits {
    final LongSortedSet ids = new LongAVLTreeSet();
    final int limit;

    /** No higher id can be among the lowest. */
    long maxId = Long.MAX_VALUE;

    Hits(int limit) {
      this.limit = limit;
    }

    void addId(long id) {
      ids.add(id);
      if (ids.size() > limit) {
        ids.remove(ids.lastLong());
      }
      if (ids.size() == limit) {
        maxId = ids.lastLong();
      }
    }
  }

  private final NodeSource nodes;
  private final List<String> terms;
  private final Predicate<NodeView> isHit;
  private final AnchorFilter anchorFilter;
  private final TermFilter filter;

  private final Hits labelHits;

  /** Each id stands for the result of {@link #listTextHits}. */
  private final Hits textHits;

  private NodeSearch(NodeSource nodes, List<String> terms, int limit, Predicate<NodeView> isHit) {
    this.isHit = isHit;
    this.nodes = nodes;
    this.terms = terms;
    anchorFilter = new AnchorFilter(terms);
    filter = new TermFilter(terms);
    labelHits = new Hits(limit);
    textHits = new Hits(limit);
  }

  /**
   * Returns the first {@code limit} visible nodes in whose label or text each of {@code terms}
   * occurs. Those whose label has all terms come first. Each kind is in the order of the records,
   * which for an imported manual is document order. {@code limit} is at least 1.
   */
  public static List<NodeView> findNodes(DocumentSnapshot snapshot, List<String> terms, int limit) {
    return findNodes(
        snapshot, terms, limit, node -> SearchText.containsTerms(node.label(), node.text(), terms));
  }

  /**
   * As {@link #findNodes(DocumentSnapshot, List, int)}, but {@code isHit} judges a node that has
   * marks or attributes, and whose label lacks a term. Their values then count as well as its text.
   */
  public static List<NodeView> findNodes(
      DocumentSnapshot snapshot, List<String> terms, int limit, Predicate<NodeView> isHit) {
    List<NodeView> views = new ArrayList<>();
    if (terms.isEmpty()) {
      return views;
    }
    NodeSearch search = new NodeSearch(snapshot.getNodes(), terms, limit, isHit);
    snapshot.records.forEachLiveRecord(
        new Visitor(search.anchorFilter, () -> search.labelHits.maxId, search::checkRecord));
    for (long id : search.labelHits.ids.toLongArray()) {
      views.add(snapshot.createView(search.nodes.getNode(id)));
    }
    for (long id : search.textHits.ids.toLongArray()) {
      Node node = search.nodes.getNode(id);
      for (Node hit : search.listTextHits(node)) {
        if (views.size() < limit) {
          views.add(snapshot.createView(hit));
        }
      }
      if (views.size() == limit) {
        break;
      }
    }
    return views;
  }

  /**
   * Returns at least the nodes whose label or text has the folded {@code term}, which is not blank,
   * in the order of their records.
   */
  public static List<Id> findCandidates(DocumentSnapshot snapshot, String term) {
    NodeSource nodes = snapshot.getNodes();
    LongArrayList ids = new LongArrayList();
    snapshot.records.forEachLiveRecord(
        new Visitor(
            new AnchorFilter(List.of(term)), () -> Long.MAX_VALUE, (id, _, _, _) -> ids.add(id)));
    return ids.longStream().sorted().distinct().mapToObj(nodes.sites::unpack).toList();
  }

  private interface RecordConsumer {
    void accept(long id, byte[] bytes, int from, int to);
  }

  /** Reports the records up to {@code maxId} that may show the anchor. */
  private record Visitor(AnchorFilter anchorFilter, LongSupplier maxId, RecordConsumer consumer)
      implements NodeStore.RecordVisitor {
    @Override
    public int findCandidate(byte[] bytes, int from, int to) {
      return anchorFilter.findAnchor(bytes, from, to);
    }

    /** A split-off or joined node may show the anchor from another record. */
    @Override
    public boolean isAlwaysVisited(byte firstByte) {
      return NodeDecoder.isMember(firstByte);
    }

    @Override
    public boolean visitRecord(long id, byte[] bytes, int from, int to) {
      if (id > maxId.getAsLong()) {
        return false;
      }
      if (isAlwaysVisited(bytes[from]) || findCandidate(bytes, from, to) < to) {
        consumer.accept(id, bytes, from, to);
      }
      return true;
    }
  }

  private void checkRecord(long id, byte[] bytes, int from, int to) {
    ByteReader reader = new ByteReader(bytes, from + 1, to);
    int textStart = reader.advance(reader.readCount());
    int textEnd = reader.getPosition();
    // The label is among the fields after the text.
    long labelBits = filter.findTerms(bytes, textEnd, to);
    if (filter.hasAllTerms(labelBits)) {
      Node node = nodes.findVisibleNode(id);
      if (node != null && containsTerms(NodeViews.getLabel(node), "")) {
        labelHits.addId(id);
      }
    }
    if (id <= textHits.maxId
        && (filter.hasAllTerms(labelBits | filter.findTerms(bytes, textStart, textEnd))
            || (NodeDecoder.isMember(bytes[from])
                && (labelBits != 0 || NodeDecoder.mayHaveJoin(reader))))
        && !listTextHits(nodes.getNode(id)).isEmpty()) {
      textHits.addId(id);
    }
  }

  /**
   * Returns the hits other than by label that are found through the record of {@code source}. A
   * node that was split off has its text in the record of its family. It is found there if the text
   * has all terms, and otherwise through its own record, which has its label.
   */
  private List<Node> listTextHits(Node source) {
    List<Node> hits = new ArrayList<>();
    Node family = source;
    if (source.textFamily != source.id) {
      if (!source.state.isVisible()) {
        return hits;
      }
      family = nodes.getTextFamily(source);
    }
    for (long id : TextSlice.listMembers(source).toLongArray()) {
      Node node = id == source.id ? source : nodes.findVisibleNode(id);
      if (node != null && node.state.isVisible()) {
        NodeText shown = NodeText.of(nodes, node, family);
        String text = shown.getCharacters();
        String label = NodeViews.getLabel(node);
        boolean hasMarks = !shown.getMarks(nodes.sites).isEmpty();
        long sourceId = containsTerms("", text) || (hasMarks && label.isEmpty()) ? family.id : id;
        if (sourceId == source.id
            && !containsTerms(label, "")
            && ((hasMarks || node.hasKind(EntryKind.ATTRIBUTE))
                ? isHit.test(NodeViews.createView(nodes, node))
                : containsTerms(label, text))
            && !RowCopies.isOmitted(nodes, node)) {
          hits.add(node);
        }
      }
    }
    return hits;
  }

  private boolean containsTerms(String label, String text) {
    return SearchText.containsTerms(label, text, terms);
  }
}
