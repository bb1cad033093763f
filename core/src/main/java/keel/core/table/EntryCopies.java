package keel.core.table;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * The copies that replace a merged entry whose first row or column is deleted. Concurrent deleters
 * each make one. A copy that nobody has changed is redundant beside any other copy of that content.
 */
public record EntryCopies(TableNodes nodes, NodeView table) {
  /** On a copy: the hash of the content with which it was created. */
  public static final String COPY_HASH = TableAttributes.PREFIX + "copy-hash";

  /** On a copy: its size has been set, so it is shown rather than an equal copy. */
  public static final String RESIZED = TableAttributes.PREFIX + "copy-resized";

  public EntryCopies(DocumentView document, NodeView table) {
    this(new TableNodes.OfDocument(document), table);
  }

  public List<NodeView> readChildren(NodeView parent) {
    List<Id> ids =
        parent.state().isVisible()
            ? nodes.getChildren(parent.id())
            : nodes.getRestorableChildren(parent.id());
    return ids.stream().map(nodes::getNode).toList();
  }

  /**
   * Returns whether an equal copy in one of {@code rowsAbove}, the nearest first, covers {@code
   * copy} in {@code row}. A deleter who had inserted rows into the span has put that into the first
   * of those.
   */
  public boolean isCoveredFromAbove(NodeView copy, NodeView row, Stream<NodeView> rowsAbove) {
    String insertedIn = SpanRows.INSERTED_IN + SpanIds.getSpanId(copy);
    return SpanRows.isNamedByRow(copy, row)
        && rowsAbove
            .takeWhile(
                above ->
                    Objects.equals(above.parent(), row.parent())
                        && above.attributes().containsKey(insertedIn)
                        && SpanRows.isNamedByRow(copy, above))
            .flatMap(above -> readChildren(above).stream())
            .anyMatch(
                other ->
                    isCopy(other)
                        && describeLayout(other).equals(describeLayout(copy))
                        && hashContent(other).equals(hashContent(copy)));
  }

  private static Map<String, String> describeLayout(NodeView copy) {
    Map<String, String> attributes = new TreeMap<>(copy.attributes());
    attributes
        .keySet()
        .removeIf(
            name -> !name.startsWith(TableAttributes.COLUMN) && !name.startsWith(SpanIds.SPAN));
    return attributes;
  }

  public NodeContent createCopy(NodeView entry, Map<String, String> layout) {
    Map<String, String> attributes = new TreeMap<>(layout);
    attributes.put(TableAttributes.COPY_OF, entry.id().toString());
    attributes.put(SpanIds.SPAN, SpanIds.getSpanId(entry));
    attributes.put(COPY_HASH, hashContent(entry));
    return readContent(entry, attributes);
  }

  public static boolean isCopy(NodeView entry) {
    return entry.attributes().containsKey(TableAttributes.COPY_OF);
  }

  /** Such a copy did not inherit the span id of its source. */
  static boolean isFormatTwoCopy(NodeView entry) {
    return isCopy(entry) && !entry.attributes().containsKey(COPY_HASH);
  }

  public static String getSourceId(NodeView copy) {
    return copy.attributes().getOrDefault(TableAttributes.COPY_OF, "");
  }

  /** Returns those of the {@code entries} of one row that the grid omits. */
  public List<NodeView> listRedundantCopies(List<NodeView> entries) {
    List<NodeView> copies = entries.stream().filter(EntryCopies::isCopy).toList();
    List<NodeView> redundant = new ArrayList<>(0);
    copies.forEach(copy -> addRedundantBesideSource(copy, entries, redundant));
    if (copies.size() < 2) {
      return redundant;
    }
    for (List<NodeView> group :
        copies.stream()
            .collect(Collectors.groupingBy(copy -> describeOrigin(copy, copies)))
            .values()) {
      List<NodeView> unchanged =
          group.stream()
              .filter(copy -> getInitialHash(copy).equals(hashContent(copy)))
              .sorted(
                  Comparator.comparing(this::isInDeletedColumn)
                      .thenComparing(copy -> !copy.attributes().containsKey(RESIZED)))
              .toList();
      redundant.addAll(
          unchanged.subList(
              unchanged.size() == group.size() && !isOutdated(group.getFirst(), copies) ? 1 : 0,
              unchanged.size()));
    }
    return redundant;
  }

  /**
   * Returns the copies of the span of {@code copy}, the shown ones first, if their contents differ.
   */
  public List<NodeView> listCompetingCopies(NodeView copy, List<NodeView> entries) {
    List<NodeView> copies =
        entries.stream()
            .filter(
                other -> isCopy(other) && SpanIds.getSpanId(other).equals(SpanIds.getSpanId(copy)))
            .sorted(Comparator.comparing(listRedundantCopies(entries)::contains))
            .toList();
    return copies.stream().map(this::hashContent).distinct().count() > 1 ? copies : List.of();
  }

  /** Format 1 moved a merged entry to the slot into which a concurrent deleter copies it. */
  private void addRedundantBesideSource(
      NodeView copy, List<NodeView> entries, List<NodeView> redundant) {
    for (NodeView entry : entries) {
      if (!isFormatTwoCopy(copy)
          && entry.id().toString().equals(getSourceId(copy))
          && Objects.equals(
              entry.attributes().get(TableAttributes.COLUMN),
              copy.attributes().get(TableAttributes.COLUMN))) {
        Stream.of(copy, entry)
            .filter(node -> hashContent(node).equals(getInitialHash(copy)))
            .findFirst()
            .ifPresent(redundant::add);
      }
    }
  }

  /**
   * Returns whether another of {@code copies} has a change of the entry that {@code copy} lacks.
   */
  private boolean isOutdated(NodeView copy, List<NodeView> copies) {
    return copies.stream()
        .anyMatch(
            other ->
                SpanIds.getSpanId(other).equals(SpanIds.getSpanId(copy))
                    && !getInitialHash(other).equals(getInitialHash(copy))
                    && hasCurrentSource(other)
                    && !hasCurrentSource(copy));
  }

  private boolean hasCurrentSource(NodeView copy) {
    Id source = Id.parse(getSourceId(copy));
    try {
      return source != null && getInitialHash(copy).equals(hashContent(nodes.getNode(source)));
    } catch (ArchiveUnavailableException | InvalidOperationException e) {
      return false; // The source is not fetched yet, or the copy was imported from another manual.
    }
  }

  /**
   * Returns a direct or indirect source of {@code copy} that has changed since it was copied, and
   * differs from it; or null.
   */
  public @Nullable NodeView findChangedSource(NodeView copy) {
    NodeView successor = copy;
    try {
      for (NodeView source : listSources(copy)) {
        String hash = hashContent(source);
        if (!hash.equals(getInitialHash(successor)) && !hash.equals(hashContent(copy))) {
          return source;
        }
        successor = source;
      }
    } catch (ArchiveUnavailableException e) {
      // The children of a source are not fetched yet.
    }
    return null;
  }

  /** Returns the direct and indirect sources of {@code copy}, the nearest first. */
  public List<NodeView> listSources(NodeView copy) {
    List<NodeView> sources = new ArrayList<>();
    Set<Id> visitedIds = new HashSet<>();
    try {
      for (NodeView node = copy;
          node.attributes().containsKey(COPY_HASH) && visitedIds.add(node.id()); ) {
        Id sourceId = Id.parse(getSourceId(node));
        if (sourceId == null) {
          break;
        }
        node = nodes.getNode(sourceId);
        sources.add(node);
      }
    } catch (ArchiveUnavailableException | InvalidOperationException e) {
      // As in hasCurrentSource.
    }
    return sources;
  }

  /**
   * Returns {@code content} without its XML ids, which a copy beside its source must not repeat.
   */
  public static NodeContent removeXmlIds(NodeContent content) {
    return new NodeContent(
        content.type(),
        content.label(),
        content.text(),
        removeXmlIds(content.attributes()),
        content.marks().stream()
            .map(
                mark ->
                    new Mark(mark.from(), mark.to(), mark.type(), removeXmlIds(mark.attributes())))
            .toList(),
        content.children().stream().map(EntryCopies::removeXmlIds).toList());
  }

  private static Map<String, String> removeXmlIds(Map<String, String> attributes) {
    Map<String, String> result = new TreeMap<>(attributes);
    result.keySet().removeAll(Set.of("id", "xml:id"));
    return result;
  }

  public boolean isInDeletedColumn(NodeView copy) {
    return table
        .attributes()
        .containsKey(TableAttributes.DELETED + copy.attributes().get(TableAttributes.COLUMN));
  }

  /** A copy of format 2 has the span of a current copy of its source among {@code copies}. */
  private List<Object> describeOrigin(NodeView copy, List<NodeView> copies) {
    Object span =
        (isFormatTwoCopy(copy) ? copies : List.of(copy))
            .stream()
                .filter(
                    other ->
                        !isFormatTwoCopy(other) && getSourceId(other).equals(getSourceId(copy)))
                .<Object>map(SpanIds::getSpanId)
                .findFirst()
                .orElse(
                    List.of(
                        getSourceId(copy),
                        copy.attributes().getOrDefault(TableAttributes.COLUMN, "")));
    return List.of(span, getInitialHash(copy));
  }

  /** A copy of format 2 has no hash, and counts as unchanged. */
  private String getInitialHash(NodeView copy) {
    String hash = copy.attributes().get(COPY_HASH);
    return hash != null ? hash : hashContent(copy);
  }

  public String hashContent(NodeView entry) {
    String description =
        describeContent(
            removeXmlIds(readContent(entry, CalsAttributes.copyAttributes(entry.attributes()))));
    return UUID.nameUUIDFromBytes(description.getBytes(StandardCharsets.UTF_8)).toString();
  }

  private static String describeContent(NodeContent content) {
    List<Object> fields =
        new ArrayList<>(
            List.of(
                content.type(),
                content.label(),
                content.text(),
                new TreeMap<>(content.attributes())));
    for (Mark mark : content.marks()) {
      fields.add(List.of(mark.from(), mark.to(), mark.type(), new TreeMap<>(mark.attributes())));
    }
    content.children().forEach(child -> fields.add(describeContent(child)));
    return fields.toString();
  }

  /** Returns the subtree of {@code node}, with {@code attributes} on its root. */
  private NodeContent readContent(NodeView node, Map<String, String> attributes) {
    List<NodeContent> children =
        readChildren(node).stream().map(child -> readContent(child, child.attributes())).toList();
    return new NodeContent(
        node.type(), node.label(), node.text(), attributes, node.marks(), children);
  }
}
