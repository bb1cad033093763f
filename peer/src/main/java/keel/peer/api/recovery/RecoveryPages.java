package keel.peer.api.recovery;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.WorkScope;
import keel.core.document.DocumentSnapshot;
import keel.core.history.DeletedSubtree;
import keel.core.history.DeletedSubtree.SortKey;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.search.SearchText;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestIds;
import keel.peer.http.HttpException;
import keel.peer.people.People;
import keel.storage.StoredEdits;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/**
 * The pages of the memory area and of a node's history, which a running and a stopped peer share.
 * Its methods read the disk, and are used by one worker.
 *
 * @param edits holds the stored edits of {@code snapshot}
 */
public record RecoveryPages(DocumentSnapshot snapshot, StoredEdits edits, People people) {
  public static final int MAX_PAGE_SIZE = Paging.MAX_PAGE_SIZE;
  private static final int EXCERPT_LENGTH = 200;

  private static final int FIRST_EDIT_COUNT = 8;
  private static final int FIRST_COMPARED_COUNT = 4;

  /** About 2 s in a contended paragraph, in the units of {@link WorkScope#addMergeWork}. */
  private static final long MAX_PAGE_MERGE_WORK = 30_000_000;

  /** {@code items} are oldest first. */
  private record HistoryPage(NodeHistory history, List<HistoryItem> items, boolean hasMore) {}

  /** {@code otherNode} is null for a version of the requested node. */
  private record HistoryItem(NodeVersion version, @Nullable Id otherNode) {
    String formatCursor() {
      return version.edit() + (otherNode == null ? "" : "." + otherNode);
    }
  }

  /** Writes the fields of a page of deleted subtrees; an empty {@code query} selects all. */
  public void writeMemoryPage(JsonGenerator json, String query, String cursor, int limit)
      throws IOException {
    SortKey start = cursor.isEmpty() ? null : parseSortKey(cursor);
    List<DeletedSubtree> found = snapshot.getMemoryArea().searchSubtrees(query, start, limit + 1);
    List<DeletedSubtree> page = found.subList(0, Math.min(limit, found.size()));
    Map<Id, Edit> deletions =
        edits.findEdits(
            page.stream()
                .flatMap(each -> Stream.concat(Stream.of(each), Stream.ofNullable(each.nested())))
                .map(DeletedSubtree::deletion)
                .toList());
    json.writeArrayFieldStart("items");
    for (DeletedSubtree subtree : page) {
      writeSubtree(json, subtree, deletions, query);
    }
    json.writeEndArray();
    SortKey last = found.size() > limit ? page.getLast().key() : null;
    Json.writeNullableField(
        json, "next", last == null ? null : last.node() + "." + last.timeMillis());
  }

  /** Writes the fields of a page of versions; a cursor names the last item sent. */
  public void writeHistoryPage(JsonGenerator json, String node, String cursor, int limit)
      throws IOException {
    Id id = RequestIds.parseNodeId(node, snapshot.getRootId());
    StoredHistory.NodeEdits nodeEdits = readNodeEdits(id);
    List<Edit> stored = new ArrayList<>(nodeEdits.edits());
    if (!cursor.isEmpty()) {
      String cursorEdit = cursor.split("\\.", 2)[0];
      while (!stored.isEmpty() && !stored.getLast().getId().toString().equals(cursorEdit)) {
        stored.removeLast();
      }
    }
    HistoryPage page = readHistoryPage(id, stored, cursor, limit);
    json.writeBooleanField("complete", nodeEdits.isComplete() && page.history.hasVersion());
    json.writeArrayFieldStart("items");
    for (HistoryItem item : page.items.reversed()) {
      writeVersion(json, item, page.history.findParent(item.version()));
    }
    json.writeEndArray();
    Json.writeNullableField(
        json, "next", page.hasMore ? page.items.getFirst().formatCursor() : null);
  }

  /**
   * Derives the versions of only the last edits of {@code stored}, as each may need a merge. Where
   * those merges are costly, the page has fewer than {@code limit} items.
   */
  private HistoryPage readHistoryPage(Id node, List<Edit> stored, String cursor, int limit) {
    long editCount = FIRST_EDIT_COUNT;
    HistoryPage shorter = null;
    while (true) {
      NodeHistory history = snapshot.startHistory(node);
      long startWork = WorkScope.getMergeWork();
      List<HistoryItem> items =
          replayItems(
              history,
              stored,
              (int) Math.max(0, stored.size() - editCount),
              shorter == null ? Long.MAX_VALUE : startWork + MAX_PAGE_MERGE_WORK);
      if (items == null) {
        return Objects.requireNonNull(shorter);
      }
      long work = WorkScope.getMergeWork() - startWork;
      int end =
          cursor.isEmpty()
              ? items.size()
              : items.stream().map(HistoryItem::formatCursor).toList().indexOf(cursor);
      long growth =
          Math.min(
              Math.max(4, 2L * limit / editCount),
              MAX_PAGE_MERGE_WORK / Math.max(1, work + work / 2));
      boolean isWhole = editCount >= stored.size();
      if (isWhole && end < 0) {
        throw createBadCursor(cursor);
      } else if (isWhole || end > limit || (end > 1 && growth < 2)) {
        int start = Math.max(isWhole ? 0 : 1, end - limit);
        return new HistoryPage(history, items.subList(start, end), start > 0);
      }
      if (end > 1) {
        shorter = new HistoryPage(history, items.subList(1, end), true);
      }
      editCount *= Math.max(2, growth);
    }
  }

  /**
   * Returns the versions of {@code stored} from soon after {@code firstIndex} on, oldest first; or
   * null once {@link WorkScope#getMergeWork} exceeds {@code maxWork}.
   */
  private static @Nullable List<HistoryItem> replayItems(
      NodeHistory history, List<Edit> stored, int firstIndex, long maxWork) {
    stored.subList(0, firstIndex).forEach(history::skipEdit);
    List<HistoryItem> items = new ArrayList<>();
    for (Edit edit : stored.subList(firstIndex, stored.size())) {
      if (WorkScope.getMergeWork() > maxWork) {
        return null;
      }
      boolean isExact = history.isExact();
      NodeVersion own = history.applyEdit(edit);
      if (isExact) {
        if (own != null) {
          items.add(new HistoryItem(own, null));
        }
        history
            .getOtherVersions()
            .forEach((other, version) -> items.add(new HistoryItem(version, other)));
      }
    }
    return items;
  }

  /** Returns the stored edits that can have changed {@code node}, in causal order. */
  StoredHistory.NodeEdits readNodeEdits(Id node) {
    return new StoredHistory(snapshot, edits)
        .readNodeEdits(node, snapshot.startHistory(node).listSourceNodes());
  }

  /**
   * Reports the versions that {@code stored} make from {@code firstIndex} on. It derives only the
   * few earlier ones with which those are compared, as each may need a merge.
   */
  NodeHistory replayVersions(
      Id node, List<Edit> stored, int firstIndex, Consumer<NodeVersion> consumer) {
    for (long editCount = FIRST_COMPARED_COUNT; ; editCount *= 4) {
      NodeHistory history = snapshot.startHistory(node);
      int start = (int) Math.max(0, firstIndex - editCount);
      stored.subList(0, start).forEach(history::skipEdit);
      stored.subList(start, firstIndex).forEach(history::applyEdit);
      if (history.isExact()) {
        for (Edit edit : stored.subList(firstIndex, stored.size())) {
          NodeVersion version = history.applyEdit(edit);
          if (version != null) {
            consumer.accept(version);
          }
        }
        return history;
      }
    }
  }

  private void writeSubtree(
      JsonGenerator json, DeletedSubtree subtree, Map<Id, Edit> deletions, String query)
      throws IOException {
    NodeView root = subtree.root();
    Edit deletion = deletions.get(subtree.deletion());
    json.writeStartObject();
    json.writeStringField("node", root.id().toString());
    Json.writeNullableField(json, "parent", root.parent());
    json.writeStringField("type", root.type());
    json.writeStringField("label", root.label());
    writeExcerpt(json, root, 0);
    json.writeNumberField("nodeCount", subtree.nodeCount());
    writeStrings(json, "path", subtree.path());
    if (deletion == null) {
      json.writeNullField("edit");
      json.writeNullField("author");
      json.writeNullField("timeMillis");
    } else {
      writeEdit(json, deletion.getId(), deletion.getEncodedAuthor(), deletion.wallClockMillis());
    }
    if (subtree.nested() != null) {
      json.writeFieldName("nested");
      writeSubtree(json, subtree.nested(), deletions, query);
    }
    NodeView match = subtree.match();
    if (match != null) {
      int index =
          SearchText.parseTerms(query).stream()
              .mapToInt(term -> SearchText.findTerm(match.text(), term, 0))
              .filter(start -> start >= 0)
              .min()
              .orElse(0);
      json.writeObjectFieldStart("match");
      json.writeStringField("node", match.id().toString());
      json.writeStringField("label", match.label());
      writeExcerpt(json, match, index - EXCERPT_LENGTH / 4);
      json.writeEndObject();
    }
    json.writeEndObject();
  }

  private void writeVersion(JsonGenerator json, HistoryItem item, @Nullable Id parent)
      throws IOException {
    NodeVersion version = item.version();
    json.writeStartObject();
    if (item.otherNode() != null) {
      json.writeStringField("otherNode", item.otherNode().toString());
    }
    writeEdit(json, version.edit(), version.encodedAuthor(), version.wallClockMillis());
    Set<NodeVersion.Change> changes = EnumSet.copyOf(version.changes());
    // Clients of earlier releases know every value of "changes".
    for (NodeVersion.Change source : List.of(NodeVersion.Change.SPLIT, NodeVersion.Change.JOINED)) {
      if (changes.remove(source)) {
        json.writeStringField("textSource", Json.getPublicName(source));
      }
    }
    writeStrings(json, "changes", changes.stream().map(Json::getPublicName).toList());
    json.writeStringField("label", version.label());
    json.writeStringField("text", version.text());
    json.writeObjectFieldStart("attributes");
    for (Map.Entry<String, String> attribute : version.attributes().entrySet()) {
      json.writeStringField(attribute.getKey(), attribute.getValue());
    }
    json.writeEndObject();
    NodeJson.writeOptionalMarks(json, version.marks());
    Json.writeNullableField(json, "parent", parent);
    Json.writeNullableField(
        json, "parentLabel", parent == null ? null : snapshot.getNode(parent).label());
    json.writeBooleanField("deleted", version.isDeleted());
    json.writeEndObject();
  }

  private void writeEdit(JsonGenerator json, Id edit, String encodedAuthor, long timeMillis)
      throws IOException {
    json.writeStringField("edit", edit.toString());
    json.writeStringField("author", people.formatAuthor(encodedAuthor));
    json.writeNumberField("timeMillis", timeMillis);
  }

  private static void writeStrings(JsonGenerator json, String name, List<String> values)
      throws IOException {
    json.writeFieldName(name);
    json.writeArray(values.toArray(String[]::new), 0, values.size());
  }

  /** Returns whole characters from about {@code offset} on. */
  private static void writeExcerpt(JsonGenerator json, NodeView node, int offset)
      throws IOException {
    String text = node.text();
    int start = alignOffset(text, Math.clamp(offset, 0, text.length()));
    int end = alignOffset(text, Math.min(text.length(), start + EXCERPT_LENGTH));
    json.writeStringField("text", text.substring(start, end));
    NodeJson.writeOptionalMarks(
        json,
        node.marks().stream()
            .filter(mark -> mark.from() < end && mark.to() > start)
            .map(
                mark ->
                    new Mark(
                        Math.max(mark.from(), start) - start,
                        Math.min(mark.to(), end) - start,
                        mark.type(),
                        mark.attributes()))
            .toList());
  }

  private static int alignOffset(String text, int offset) {
    return offset < text.length() && Character.isLowSurrogate(text.charAt(offset))
        ? offset - 1
        : offset;
  }

  private static SortKey parseSortKey(String cursor) {
    Paging.Cursor parsed = Paging.Cursor.parse(cursor);
    try {
      return new SortKey(Long.parseLong(parsed.suffix()), parsed.node());
    } catch (NumberFormatException e) {
      throw createBadCursor(cursor);
    }
  }

  private static HttpException createBadCursor(String cursor) {
    return HttpException.createBadRequest(
        "cursor is " + JsonReader.quoteValue(cursor) + ", expected the \"next\" of a reply");
  }
}
