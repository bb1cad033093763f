package keel.peer.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.ArchiveUnavailableException;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.CachingView;
import keel.formats.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ancestors, titles and automatic numbers of nodes. A section's number is that of its
 * parent plus its ordinal among the visible sibling sections. Numbers are derived, never stored.
 * One instance serves one request on one thread, and caches what it reads.
 */
final class Locator {
  private static final int MAX_TITLE_LENGTH = 120;
  private static final char OBJECT_CHARACTER = '\uFFFC';

  /** About 0.5 ms of reads. */
  private static final int EVENT_LOOP_READ_LIMIT = 1500;

  private static final int CHILD_IDS_PER_READ = 16;

  /** Reading a node reads its parent, which is slow if that has a long child list. */
  private static final int MIN_CACHED_CHILD_COUNT = 64;

  /** Writes a reply. It may run twice, so it has no side effects. */
  interface Query {
    void writeFields(JsonGenerator json, Locator locator) throws IOException;
  }

  private static final class ReadLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ReadLimitException() {
      super(null, null, false, false);
    }
  }

  private final CachingView document;
  private final Map<Id, NodeView> nodes = new HashMap<>();
  private final Map<Id, List<Id>> children = new HashMap<>();
  private final Map<Id, Map<Id, Integer>> ordinalsByParent = new HashMap<>();
  private long remainingReadCount;

  Locator(DocumentView snapshot) {
    this(snapshot, Long.MAX_VALUE);
  }

  private Locator(DocumentView document, long readLimit) {
    this.document = new CachingView(document, MIN_CACHED_CHILD_COUNT);
    remainingReadCount = readLimit;
  }

  /**
   * Answers on the event loop, where a small query costs less than a snapshot. A query that exceeds
   * {@link #EVENT_LOOP_READ_LIMIT} starts again on a worker, so that it cannot delay saves.
   */
  static void answerQuery(ApiContext context, Exchange exchange, Query query) {
    try {
      exchange.sendJson(
          bindQuery(query, new Locator(context.replica().getDocument(), EVENT_LOOP_READ_LIMIT)));
    } catch (ReadLimitException e) {
      Locator locator = new Locator(context.replica().getDocument().createSnapshot());
      exchange.runStepOn(
          context.requestWorker(), _ -> exchange.sendJson(bindQuery(query, locator)));
    }
  }

  Id getRootId() {
    return document.getRootId();
  }

  NodeView getNode(Id id) {
    NodeView node = nodes.get(id);
    if (node == null) {
      countReads(1);
      node = document.getNode(id);
      nodes.put(id, node);
    }
    return node;
  }

  /** As {@link #findNode(DocumentView, Id)}, with this locator's cache. */
  @Nullable NodeView findNode(@Nullable Id id) {
    if (id == null) {
      return null;
    }
    countReads(nodes.containsKey(id) ? 0 : 1);
    return nodes.computeIfAbsent(id, _ -> findNode(document, id));
  }

  /** Returns null if this peer does not hold the node, or not yet. */
  static @Nullable NodeView findNode(DocumentView document, Id id) {
    try {
      return document.getNode(id);
    } catch (InvalidOperationException | ArchiveUnavailableException e) {
      return null;
    }
  }

  List<Id> getChildren(Id id) {
    List<Id> ids = children.get(id);
    if (ids == null) {
      ids = document.getChildren(id);
      countReads(1 + ids.size() / CHILD_IDS_PER_READ);
      children.put(id, ids);
    }
    return ids;
  }

  /** Returns the nodes from the root to {@code node}, both included. */
  List<NodeView> listPath(NodeView node) {
    List<NodeView> path = new ArrayList<>();
    for (NodeView step = node; step != null; step = findNode(step.parent())) {
      path.add(step);
    }
    return path.reversed();
  }

  /** Returns the nearest section that is or contains {@code node}. */
  NodeView findSection(NodeView node) {
    NodeView step = node;
    while (!Sections.isSection(step)) {
      NodeView parent = findNode(step.parent());
      if (parent == null) {
        break;
      }
      step = parent;
    }
    return step;
  }

  /** Returns a number such as "2.4.1", or "" unless {@code node} is a visible, nested section. */
  String computeNumber(NodeView node) {
    if (!Sections.isSection(node) || node.state() == NodeState.DELETED) {
      return "";
    }
    StringBuilder number = new StringBuilder();
    List<NodeView> path = listPath(node);
    NodeView owner = path.getFirst();
    for (int index = 1; index < path.size(); index++) {
      NodeView step = path.get(index);
      if (Sections.isWrapper(step.type(), path.get(index - 1))) {
        continue;
      }
      if (!Sections.isSection(step)) {
        return "";
      }
      Map<Id, Integer> ordinals =
          ordinalsByParent.computeIfAbsent(owner.id(), this::computeOrdinals);
      number.append(number.isEmpty() ? "" : ".").append(ordinals.get(step.id()));
      owner = step;
    }
    return number.toString();
  }

  /** Writes the fields that identify {@code node} to a reader. */
  void writeSummary(JsonGenerator json, NodeView node) throws IOException {
    json.writeStringField("id", node.id().toString());
    json.writeStringField("type", node.type());
    json.writeStringField("title", findTitle(node));
    json.writeStringField("number", computeNumber(node));
    json.writeStringField("state", NodeJson.getStateName(node.state()));
    json.writeBooleanField("isSection", Sections.isSection(node));
  }

  /** As {@link #writeSummary}, with the summaries of the ancestors. */
  void writeLocation(JsonGenerator json, NodeView node) throws IOException {
    writeSummary(json, node);
    List<NodeView> path = listPath(node);
    json.writeArrayFieldStart("ancestors");
    for (NodeView ancestor : path.subList(0, path.size() - 1)) {
      json.writeStartObject();
      writeSummary(json, ancestor);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Returns {@code index}, or the index before it if it is inside a surrogate pair. */
  static int alignIndex(String text, int index) {
    return index > 0 && index < text.length() && Character.isLowSurrogate(text.charAt(index))
        ? index - 1
        : index;
  }

  /** A row, step or note without text of its own is known by its first descendant's. */
  private String findTitle(NodeView node) {
    NodeView source = node;
    while (source.label().isEmpty()
        && source.text().isEmpty()
        && source.state() != NodeState.DELETED
        && !Sections.isSection(source)
        && !getChildren(source.id()).isEmpty()) {
      source = getNode(getChildren(source.id()).getFirst());
    }
    String title = source.label().isEmpty() ? source.text() : source.label();
    if (title.isEmpty() && Sections.isSection(source) && source.state() != NodeState.DELETED) {
      title = findTopicTitle(source);
    }
    title = title.replace(OBJECT_CHARACTER, '…');
    return title.length() <= MAX_TITLE_LENGTH
        ? title
        : title.substring(0, alignIndex(title, MAX_TITLE_LENGTH)) + "…";
  }

  /** An entry of a DITA map is known by its topic, which only its metadata may precede. */
  private String findTopicTitle(NodeView entry) {
    return getChildren(entry.id()).stream()
        .limit(2)
        .map(this::getNode)
        .filter(child -> Sections.isReferencedTopic(child.type(), entry))
        .map(NodeView::label)
        .findFirst()
        .orElse(entry.attributes().getOrDefault("navtitle", ""));
  }

  /** Reads only the type of most children. */
  private Map<Id, Integer> computeOrdinals(Id owner) {
    Map<Id, Integer> ordinals = new HashMap<>();
    document.walkTypes(
        owner,
        (id, type, parent) -> {
          countReads(1);
          boolean isWrapper = Sections.isWrapper(type, getNode(parent));
          if (!isWrapper && Sections.isSectionType(type)) {
            ordinals.put(id, ordinals.size() + 1);
          }
          return isWrapper;
        });
    return ordinals;
  }

  private void countReads(int readCount) {
    remainingReadCount -= readCount;
    if (remainingReadCount < 0) {
      throw new ReadLimitException();
    }
  }

  private static JsonFields bindQuery(Query query, Locator locator) {
    return json -> query.writeFields(json, locator);
  }
}
