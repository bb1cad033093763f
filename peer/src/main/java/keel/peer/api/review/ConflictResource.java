package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.Json;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestIds;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.JsonFields;
import keel.peer.people.People;
import keel.storage.StoredEdits;
import org.jspecify.annotations.Nullable;

/**
 * The listings of open conflicts. Each takes a snapshot on the event loop, and runs on a worker.
 */
final class ConflictResource {
  private static final int MAX_SUBTREE_CONFLICT_COUNT = 1000;

  /** One edit settles a group, on the event loop, so a larger one is listed in parts. */
  private static final int MAX_GROUP_SIZE = 1000;

  /** The sort key of a conflict in the listing of groups. A group has that of its first member. */
  private record GroupCursor(int priorityIndex, Paging.Cursor conflict) {
    static final Comparator<GroupCursor> ORDER =
        Comparator.comparingInt(GroupCursor::priorityIndex).thenComparing(GroupCursor::conflict);

    static GroupCursor of(RankedConflict ranked) {
      return new GroupCursor(
          List.of(RankedConflict.Priority.values()).indexOf(ranked.priority()),
          getCursor(ranked.conflict()));
    }

    static GroupCursor parse(String text) {
      if (!text.matches("\\d\\..+")) {
        throw Paging.createCursorError(text);
      }
      return new GroupCursor(text.charAt(0) - '0', Paging.Cursor.parse(text.substring(2)));
    }

    @Override
    public String toString() {
      return priorityIndex + "." + conflict;
    }
  }

  /**
   * The position after a group: the first conflict of its cause, and its own last one. The groups
   * of one cause are adjacent.
   */
  private record GroupEnd(GroupCursor cause, GroupCursor last) {
    static GroupEnd parse(String text) {
      String[] parts = text.split("~", -1);
      if (parts.length != 2) {
        throw Paging.createCursorError(text);
      }
      return new GroupEnd(GroupCursor.parse(parts[0]), GroupCursor.parse(parts[1]));
    }

    /** Returns those of one cause's {@code conflicts} that follow this position. */
    List<RankedConflict> selectRemaining(List<RankedConflict> conflicts) {
      int order = GroupCursor.ORDER.compare(GroupCursor.of(conflicts.getFirst()), cause);
      return conflicts.stream()
          .filter(
              each ->
                  order > 0
                      || (order == 0 && GroupCursor.ORDER.compare(GroupCursor.of(each), last) > 0))
          .toList();
    }

    @Override
    public String toString() {
      return cause + "~" + last;
    }
  }

  private final ApiContext context;
  private final PresentationQueries queries;
  private final ConflictRanker ranker;

  ConflictResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    ranker = new ConflictRanker(context.network());
  }

  /**
   * {@code GET /conflicts}. A cursor is the sort key of the last item sent, so an item that exists
   * throughout a traversal appears exactly once, and a cursor is valid on every peer.
   */
  void listConflicts(Exchange exchange) {
    String text = exchange.getQueryParameter("cursor");
    Paging.Cursor cursor = text == null || text.isEmpty() ? null : Paging.Cursor.parse(text);
    int limit = Paging.getPageSize(exchange);
    Query query = new Query(exchange);
    sendFromWorker(
        exchange,
        json -> {
          writePage(json, query.listConflicts(), cursor, limit);
          json.writeBooleanField("complete", query.isExact);
        });
  }

  /** {@code GET /conflicts/groups}: one item for each cause, the most urgent first. */
  void listGroups(Exchange exchange) {
    String text = exchange.getQueryParameter("cursor");
    GroupEnd cursor = text == null || text.isEmpty() ? null : GroupEnd.parse(text);
    int limit = Paging.getPageSize(exchange);
    Query query = new Query(exchange);
    sendFromWorker(
        exchange,
        json -> {
          List<RankedConflict> inSubtree = query.rankSubtree();
          writeCounts(
              json,
              "authors",
              inSubtree.stream()
                  .flatMap(each -> query.people.formatAuthors(each.encodedAuthors()).stream()));
          writeCounts(
              json,
              "kinds",
              inSubtree.stream().map(each -> Json.getPublicName(each.conflict().kind())));
          List<RankedConflict> selected = inSubtree.stream().filter(query::selects).toList();
          json.writeNumberField("conflictCount", selected.size());
          List<List<RankedConflict>> groups = groupByCause(selected);
          json.writeNumberField(
              "totalCount", groups.stream().mapToInt(cause -> splitCause(cause).size()).sum());
          json.writeBooleanField("complete", query.isExact);
          writeGroupPage(json, groups, cursor, limit);
        });
  }

  /** {@code GET /nodes/{id}/conflicts}: those in a subtree, and the count for the whole manual. */
  void listSubtreeConflicts(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Id root = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    sendFromWorker(
        exchange,
        json -> {
          writeItems(json, snapshot.listSubtreeConflicts(root), MAX_SUBTREE_CONFLICT_COUNT);
          json.writeNumberField("manualConflictCount", snapshot.countConflicts());
        });
  }

  private void sendFromWorker(Exchange exchange, JsonFields fields) {
    exchange.runStepOn(context.requestWorker(), _ -> exchange.sendJson(fields));
  }

  /** {@code conflicts} are in ascending order of node id. */
  private static void writePage(
      JsonGenerator json, List<Conflict> conflicts, Paging.@Nullable Cursor cursor, int limit)
      throws IOException {
    List<Conflict> page = new ArrayList<>();
    for (Conflict conflict : conflicts) {
      if (page.size() > limit && !conflict.node().equals(page.getLast().node())) {
        break;
      } else if (cursor == null || getCursor(conflict).compareTo(cursor) > 0) {
        page.add(conflict);
      }
    }
    page.sort(Comparator.comparing(ConflictResource::getCursor));
    writeItems(json, page, limit);
    Json.writeNullableField(
        json, "next", page.size() > limit ? getCursor(page.get(limit - 1)) : null);
    json.writeNumberField("totalCount", conflicts.size());
  }

  private static void writeGroupPage(
      JsonGenerator json, List<List<RankedConflict>> causes, @Nullable GroupEnd cursor, int limit)
      throws IOException {
    List<List<RankedConflict>> remaining = new ArrayList<>();
    GroupEnd end = null;
    for (List<RankedConflict> cause : causes) {
      for (List<RankedConflict> group :
          splitCause(cursor == null ? cause : cursor.selectRemaining(cause))) {
        remaining.add(group);
        if (remaining.size() == limit) {
          end = new GroupEnd(GroupCursor.of(cause.getFirst()), GroupCursor.of(group.getLast()));
        }
      }
    }
    Json.writeNullableField(json, "next", remaining.size() > limit ? end : null);
    json.writeArrayFieldStart("items");
    for (List<RankedConflict> group : remaining.subList(0, Math.min(limit, remaining.size()))) {
      writeGroup(json, group);
    }
    json.writeEndArray();
  }

  private static List<List<RankedConflict>> splitCause(List<RankedConflict> conflicts) {
    return IntStream.iterate(0, start -> start < conflicts.size(), start -> start + MAX_GROUP_SIZE)
        .mapToObj(
            start -> conflicts.subList(start, Math.min(conflicts.size(), start + MAX_GROUP_SIZE)))
        .toList();
  }

  private static Paging.Cursor getCursor(Conflict conflict) {
    return new Paging.Cursor(conflict.node(), conflict.id());
  }

  private static void writeItems(JsonGenerator json, List<Conflict> conflicts, int limit)
      throws IOException {
    json.writeArrayFieldStart("items");
    for (Conflict conflict : conflicts.subList(0, Math.min(limit, conflicts.size()))) {
      json.writeStartObject();
      ConflictJson.writeFields(json, conflict);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Within a group, too, the most urgent conflict is the first. */
  private static List<List<RankedConflict>> groupByCause(List<RankedConflict> conflicts) {
    return List.copyOf(
        conflicts.stream()
            .sorted(Comparator.comparing(GroupCursor::of, GroupCursor.ORDER))
            .collect(
                Collectors.groupingBy(
                    RankedConflict::cause, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static void writeGroup(JsonGenerator json, List<RankedConflict> group)
      throws IOException {
    json.writeStartObject();
    ConflictJson.writeFields(json, group.getFirst().conflict());
    json.writeStringField("priority", Json.getPublicName(group.getFirst().priority()));
    json.writeArrayFieldStart("members");
    for (RankedConflict member : group) {
      json.writeStartObject();
      json.writeStringField("id", member.conflict().id());
      json.writeStringField("node", member.conflict().node().toString());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeCounts(JsonGenerator json, String name, Stream<String> values)
      throws IOException {
    Map<String, Integer> counts = new TreeMap<>();
    values.forEach(value -> counts.merge(value, 1, Integer::sum));
    json.writeObjectFieldStart(name);
    for (Map.Entry<String, Integer> count : counts.entrySet()) {
      json.writeNumberField(count.getKey(), count.getValue());
    }
    json.writeEndObject();
  }

  /** The filters of one request, and the state that it reads. Created on the event loop. */
  private final class Query {
    private final DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    private final StoredEdits edits = context.replica().getStoredEdits();
    private final People people = context.authorizer().getPeople();
    private final Id root;
    private final @Nullable String author;
    private final Conflict.@Nullable Kind kind;

    /** False once a conflict has been selected only because its authors are not all known. */
    boolean isExact = true;

    Query(Exchange exchange) {
      root = RequestIds.getSubtreeRoot(exchange, snapshot.getRootId());
      author = exchange.getQueryParameter("by");
      Conflict.Kind[] kinds = Conflict.Kind.values();
      kind =
          exchange.getQueryParameter("kind") == null
              ? null
              : exchange.getEnumParameter("kind", kinds[0], kinds);
    }

    List<Conflict> listConflicts() {
      return author == null && kind == null
          ? snapshot.listSubtreeConflicts(root)
          : rankSubtree().stream().filter(this::selects).map(RankedConflict::conflict).toList();
    }

    List<RankedConflict> rankSubtree() {
      return ranker.rankConflicts(
          snapshot.listSubtreeConflicts(root),
          edits,
          new Containers(snapshot, queries.createPresenter(snapshot)));
    }

    boolean selects(RankedConflict ranked) {
      if (kind != null && ranked.conflict().kind() != kind) {
        return false;
      }
      if (author == null
          || ranked.encodedAuthors().stream()
              .anyMatch(each -> people.matchesAuthor(each, author))) {
        return true;
      }
      isExact &= ranked.hasAllAuthors();
      return !ranked.hasAllAuthors();
    }
  }
}
