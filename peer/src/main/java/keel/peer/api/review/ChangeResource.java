package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.Change;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.history.ChangeReader;
import keel.core.history.EditSubjects;
import keel.core.history.ReadMark;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.formats.presentation.Presenter;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.ListingCache;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.editor.ChangeJson;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.people.People;
import keel.peer.people.Role;
import keel.storage.StoredHistory;
import keel.storage.directory.DataDirectory;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/** What others have changed since a reader last marked the list as read. */
final class ChangeResource {
  private static final int MAX_SECTION_COUNT = 100;
  private static final int MAX_NODE_COUNT = 2000;

  /**
   * The history of this many sections is read at once, and stays on the heap with their ancestors.
   */
  private static final int BATCH_SECTION_COUNT = 25;

  private static final Pattern CURSOR_FORMAT = Pattern.compile("(\\p{XDigit}+)\\.(\\d{1,9})");

  /**
   * The token of a listing that omits unread changes. A mark is a version, so it has no subtree.
   */
  private static final String PARTIAL_TOKEN = "subtree.only";

  private record ListingKey(String reader, @Nullable String listing) {}

  private record Query(
      ListingKey key, Id root, int offset, int limit, int nodeLimit, People people) {}

  private final ApiContext context;
  private final PresentationQueries queries;
  private final ReadMarks marks;
  private final int deviceId;

  /** Spares the next listing the edits that the last one has read. */
  private final ExpiringValue<UnreadEdits> cache;

  private final ListingCache<ListingKey, UnreadEdits> pagedListings;

  ChangeResource(ApiContext context, PresentationQueries queries, DataDirectory directory) {
    this.context = context;
    this.queries = queries;
    deviceId = context.replica().getManifest().deviceId();
    marks =
        ReadMarks.open(
            directory, context.replica().getDocument().createSnapshot().createReadMark());
    cache = new ExpiringValue<>(context.network());
    pagedListings = new ListingCache<>(context.network());
  }

  /** {@code GET /changes}. */
  void listChanges(Exchange exchange) {
    StoredHistory history = StoredHistory.open(context.replica());
    String listing = exchange.getQueryParameter("listing");
    int offset = 0;
    String cursor = exchange.getQueryParameter("cursor");
    if (cursor != null && !cursor.isEmpty()) {
      Matcher fields = CURSOR_FORMAT.matcher(cursor);
      if (!fields.matches()) {
        throw Paging.createCursorError(cursor);
      }
      listing = fields.group(1);
      offset = Integer.parseInt(fields.group(2));
    }
    Query query =
        new Query(
            new ListingKey(findReaderName(exchange), listing),
            RequestIds.getSubtreeRoot(exchange, history.snapshot().getRootId()),
            offset,
            exchange.getIntParameter("limit", 20, 1, MAX_SECTION_COUNT),
            exchange.getIntParameter("nodeLimit", 10, 1, MAX_NODE_COUNT),
            context.authorizer().getPeople());
    queries.answerOnWorker(
        exchange,
        history.snapshot(),
        (json, presenter) -> writeListing(json, query, history, presenter));
  }

  /** A listing changes no mark, so it may be that of another person. */
  private String findReaderName(Exchange exchange) {
    String name = exchange.getQueryParameter("reader");
    Authorizer.Principal principal = context.authorizer().findPrincipal(exchange);
    return name != null ? name : principal != null ? principal.person().name() : "";
  }

  /** A sign-in overrides {@code requestedName}, and a person's name needs one. */
  private String authorizeReader(Exchange exchange, String requestedName) {
    Authorizer authorizer = context.authorizer();
    return authorizer.findPrincipal(exchange) != null
            || authorizer.getPeople().listPeople().stream()
                .anyMatch(each -> each.name().equalsIgnoreCase(requestedName.strip()))
        ? authorizer.requireRole(exchange, Role.READER).person().name()
        : requestedName;
  }

  /** {@code POST /changes/read}. */
  void markAsRead(Exchange exchange) throws IOException {
    try (JsonReader body = new JsonReader(exchange.openBody(), 100)) {
      body.nextDocument();
      body.expectObject();
      String name = "";
      ReadMarks.Token decoded = null;
      for (String field = body.nextField(); field != null; field = body.nextField()) {
        switch (field) {
          case "reader" -> name = RequestBody.readAuthor(body);
          case "readToken" -> {
            String token = body.readString();
            if (token.equals(PARTIAL_TOKEN)) {
              throw body.createError(
                  "is that of a listing which omits the unread changes outside its node, expected that of a listing without node");
            }
            decoded = ReadMarks.Token.decode(token);
            if (decoded == null) {
              throw body.createError("is malformed, expected the readToken of a listing");
            }
          }
          default -> throw body.createUnknownFieldError("reader, readToken");
        }
      }
      body.expectEnd();
      String reader = authorizeReader(exchange, name);
      ReadMarks.Token read = decoded;
      People people = context.authorizer().getPeople();
      DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
      exchange.runStepOn(
          context.requestWorker(),
          _ -> {
            List<String> formerNames = people.listFormerNames(reader);
            marks.advanceMark(
                reader,
                formerNames,
                read != null
                    ? read
                    : ReadMarks.Token.between(
                        marks.getMark(reader, formerNames), snapshot.createReadMark()));
            exchange.sendJson(json -> json.writeStringField("reader", reader));
          });
    }
  }

  private synchronized void writeListing(
      JsonGenerator json, Query query, StoredHistory history, Presenter presenter)
      throws IOException {
    UnreadEdits unread = readEdits(query, history, presenter);
    String listing = getListingId(unread);
    Predicate<Id> isInSubtree = history.snapshot().createSubtreeFilter(query.root);
    EditSubjects subjects = history.snapshot().createEditSubjects();
    List<UnreadEdits.Section> sections =
        unread.selectSections(
            node ->
                isInSubtree.test(node)
                    || subjects.listFormerHolders(node, unread.mark.version()).stream()
                        .anyMatch(isInSubtree));
    json.writeBooleanField("complete", unread.missingCounterCount == 0);
    json.writeStringField("listing", listing);
    json.writeStringField(
        "readToken",
        sections.equals(unread.getSections())
            ? ReadMarks.Token.between(unread.mark, unread.end).encode()
            : PARTIAL_TOKEN);
    json.writeNumberField("editCount", unread.editCount);
    json.writeNumberField("ownEditCount", unread.ownEditCount);
    json.writeNumberField("authorCount", query.people.formatAuthors(unread.authors).size());
    json.writeNumberField("sectionCount", unread.getSections().size());
    json.writeNumberField(
        "affectedSectionCount",
        unread.getSections().stream().filter(UnreadEdits.Section::affectsReader).count());
    json.writeBooleanField("isTruncated", unread.isTruncated);
    // The offset of an expired listing could skip a section of this one.
    int start =
        unread.equals(pagedListings.findValue(query.key))
            ? Math.min(query.offset, sections.size())
            : 0;
    int end =
        start
            + writeSections(
                json, sections.subList(start, sections.size()), query, unread, history, presenter);
    Json.writeNullableField(json, "next", end < sections.size() ? listing + "." + end : null);
    if (end < sections.size()) {
      pagedListings.putValue(new ListingKey(unread.reader.name(), listing), unread.copyResult());
    }
  }

  /** Returns the result for the present state, or that of {@code query} while it is cached. */
  private UnreadEdits readEdits(Query query, StoredHistory history, Presenter presenter) {
    ListingKey key = query.key;
    ChangeReader reader = new ChangeReader(key.reader, query.people.listInvalidKeyIds());
    ReadMark mark = marks.getMark(key.reader, query.people.listFormerNames(key.reader));
    UnreadEdits retained = pagedListings.findValue(key);
    if (retained != null && isValid(retained, mark, history)) {
      return retained;
    }
    UnreadEdits unread = cache.takeValue(); // An exception leaves it incomplete.
    if (unread == null || !unread.reader.equals(reader) || !isValid(unread, mark, history)) {
      unread = new UnreadEdits(reader, mark, deviceId);
    }
    if (!getListingId(unread).equals(key.listing)) {
      unread.advanceTo(history, presenter);
    }
    cache.setValue(unread);
    return unread;
  }

  private static boolean isValid(UnreadEdits unread, ReadMark mark, StoredHistory history) {
    return unread.mark.version().getDigest() == mark.version().getDigest()
        && SiteRanges.subtract(unread.end.version(), history.snapshot().getVersion()).isEmpty()
        && unread.missingCounterCount
            == history.edits().countMissingCounters(unread.mark.version(), unread.end.version());
  }

  /** Writes the first sections that have a net change, and returns how many it has examined. */
  private static int writeSections(
      JsonGenerator json,
      List<UnreadEdits.Section> sections,
      Query query,
      UnreadEdits unread,
      StoredHistory history,
      Presenter presenter)
      throws IOException {
    Comparator<Id> order = new DocumentOrder(presenter.tree);
    Set<Id> described = new HashSet<>();
    int sectionCount = 0;
    for (UnreadEdits.Section section : sections) {
      if (sectionCount > 0 && described.size() + section.nodes().size() > MAX_NODE_COUNT) {
        break;
      }
      (sectionCount++ == 0 ? unread.sortNodes(section, order) : section)
          .nodes().stream().limit(MAX_NODE_COUNT).forEach(described::add);
    }
    Locator locator = new Locator(presenter);
    json.writeArrayFieldStart("items");
    ChangeHistory changes = null;
    int index = 0;
    for (int itemCount = 0; index < sectionCount && itemCount < query.limit; index++) {
      if (changes == null || index % BATCH_SECTION_COUNT == 0) {
        int end = Math.min(sectionCount, index + BATCH_SECTION_COUNT);
        changes = readChanges(sections.subList(index, end), described, history);
      }
      UnreadEdits.Section section = unread.sortNodes(sections.get(index), order);
      // Each half of a split also gives the changes of the other, which has its own authors.
      Map<Change, Id> nodesByChange = new LinkedHashMap<>();
      int omittedCount = 0;
      for (Id node : section.nodes()) {
        if (described.contains(node) && nodesByChange.size() < query.nodeLimit) {
          changes.listUnreadChanges(node, unread.mark, unread.reader).stream()
              .filter(change -> change.node().equals(node) || !unread.isReported(change.node()))
              .forEach(change -> nodesByChange.putIfAbsent(change, node));
        } else {
          omittedCount++;
        }
      }
      if (nodesByChange.size() + omittedCount > 0) {
        itemCount++;
        json.writeStartObject();
        ChangeJson.writeLocation(json, locator, "section", section.id());
        json.writeNumberField("omittedNodeCount", omittedCount);
        writeChanges(json, nodesByChange, unread, locator, query.people);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
    return index;
  }

  private static ChangeHistory readChanges(
      List<UnreadEdits.Section> sections, Set<Id> described, StoredHistory history) {
    return history.readChanges(
        sections.stream()
            .flatMap(section -> section.nodes().stream())
            .filter(described::contains)
            .toList());
  }

  private static void writeChanges(
      JsonGenerator json,
      Map<Change, Id> nodesByChange,
      UnreadEdits unread,
      Locator locator,
      People people)
      throws IOException {
    json.writeArrayFieldStart("changes");
    for (Map.Entry<Change, Id> change : nodesByChange.entrySet()) {
      json.writeStartObject();
      ChangeJson.writeFields(json, locator, change.getKey());
      writeActivity(json, unread, change.getValue(), change.getKey().kind(), people);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeActivity(
      JsonGenerator json, UnreadEdits unread, Id node, Change.Kind kind, People people)
      throws IOException {
    UnreadEdits.Activity activity = unread.getActivity(node);
    List<String> authors = people.formatAuthors(activity.listAuthors(kind));
    json.writeFieldName("authors");
    json.writeArray(authors.toArray(String[]::new), 0, authors.size());
    json.writeNumberField("timeMillis", activity.timeMillis);
    json.writeBooleanField("affectsReader", unread.affectsReader(node));
  }

  private static String getListingId(UnreadEdits unread) {
    return Long.toHexString(unread.end.version().getDigest());
  }
}
