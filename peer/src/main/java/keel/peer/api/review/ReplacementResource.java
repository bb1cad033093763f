package keel.peer.api.review;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodePlanner;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.replace.Replacement;
import keel.core.search.SearchText;
import keel.formats.json.JsonReader;
import keel.formats.replacement.PrintedReplacement;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.BaseJson;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.api.editor.ChangeJson;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.PreviewBase;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/** Replaces a text in the visible nodes of a subtree, and previews that. */
final class ReplacementResource {
  private static final int MAX_TEXT_LENGTH = 10_000;
  private static final int MAX_MATCH_COUNT = 200_000;
  private static final long MAX_INSERTED_LENGTH = 16 << 20;
  private static final int PREVIEWED_NODE_COUNT = 100;
  private static final char OBJECT_CHARACTER = '\ufffc';

  private record Request(
      String author,
      Id root,
      Replacement replacement,
      @Nullable String matchDigest,
      Operation.@Nullable Base base) {}

  /** The nodes with a match. */
  private static final class Matches {
    final List<Id> nodes = new ArrayList<>();
    final Map<Id, Integer> contentHashes = new HashMap<>();
    int matchCount;
    private long digest;

    /** Returns a digest of the nodes and their numbers of matches. */
    String formatDigest() {
      return Long.toHexString(digest);
    }

    /** Returns whether {@code node} is visible. */
    boolean addNode(NodeView node, PrintedReplacement replacement) {
      int count = node.state().isVisible() ? replacement.countMatches(node) : 0;
      if (count > 0 || (node.state().isVisible() && replacement.followsLabel(node))) {
        nodes.add(node.id());
        contentHashes.put(node.id(), hashContent(node));
        matchCount += count;
        digest += Hashes.combine(Hashes.combine(node.id().site(), node.id().counter()), count);
      }
      return node.state().isVisible();
    }
  }

  private final ApiContext context;
  private final PresentationQueries queries;
  private final EditSubmissionResource submissions;

  ReplacementResource(
      ApiContext context, PresentationQueries queries, EditSubmissionResource submissions) {
    this.context = context;
    this.queries = queries;
    this.submissions = submissions;
  }

  /** {@code POST /replacements}. The edit searches each node again, as it may change meanwhile. */
  void replaceText(Exchange exchange) throws IOException {
    Request request = parseRequest(exchange);
    StoredHistory history = StoredHistory.open(context.replica());
    submissions.submitPlannedEdit(
        exchange, request.author, false, () -> planOperations(request, history));
  }

  /** {@code POST /replacements/preview}. */
  void previewReplacement(Exchange exchange) throws IOException {
    Request request = parseRequest(exchange);
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    queries.answerOnWorker(
        exchange,
        snapshot,
        (json, presenter) -> {
          PrintedReplacement printed = new PrintedReplacement(presenter, request.replacement);
          Matches matches = findMatches(request.root, printed, snapshot);
          json.writeNumberField("matchCount", matches.matchCount);
          json.writeNumberField("nodeCount", matches.nodes.size());
          json.writeStringField("matchDigest", matches.formatDigest());
          ChangeJson.writeChanges(
              json,
              new Locator(presenter),
              matches.nodes.stream()
                  .limit(PREVIEWED_NODE_COUNT)
                  .flatMap(id -> printed.listChanges(snapshot.getNode(id)).stream())
                  .toList());
        });
  }

  private List<Operation> planOperations(Request request, StoredHistory history) {
    DocumentSnapshot snapshot = history.snapshot();
    Replacement replacement = request.replacement;
    PrintedReplacement printed =
        new PrintedReplacement(queries.createPresenter(snapshot), replacement);
    Matches matches = findMatches(request.root, printed, snapshot);
    long maxCount =
        Math.min(
            MAX_MATCH_COUNT,
            MAX_INSERTED_LENGTH
                / Math.max(replacement.find().length(), replacement.replace().length()));
    if (request.matchDigest != null && !request.matchDigest.equals(matches.formatDigest())) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "stale_preview",
          "the occurrences have changed since the preview with matchDigest "
              + JsonReader.quoteValue(request.matchDigest));
    } else if (matches.matchCount == 0) {
      throw HttpException.createUnchanged(
          "find is "
              + JsonReader.quoteValue(replacement.find())
              + ", which has no occurrence to replace");
    } else if (matches.matchCount > maxCount) {
      throw HttpException.createTooLarge(
          "%d occurrences exceed the limit of %d in one edit; replace them one subtree at a time"
              .formatted(matches.matchCount, maxCount));
    }
    PreviewBase.checkNodesAreSeen(request.base, history, matches.nodes.stream());
    NodePlanner planner =
        node -> {
          // An edit can also arrive between the snapshot and the replacement.
          if (request.base != null
              && !Objects.equals(matches.contentHashes.get(node.id()), hashContent(node))) {
            throw PreviewBase.createStaleError(node.id());
          }
          return printed.planOperations(node);
        };
    return matches.nodes.stream().<Operation>map(id -> new Operation.Replace(id, planner)).toList();
  }

  private static int hashContent(NodeView node) {
    return Objects.hash(node.label(), node.text());
  }

  private static Matches findMatches(
      Id root, PrintedReplacement printed, DocumentSnapshot snapshot) {
    Matches matches = new Matches();
    // In the XML of a footnote, entities and tags can separate the words.
    String term =
        Arrays.stream(SearchText.foldTerm(printed.replacement().find()).split("[&<> ]", -1))
            .max(Comparator.comparingInt(String::length))
            .orElseThrow();
    if (root.equals(snapshot.getRootId()) && !term.isBlank()) {
      NodeSearch.findCandidates(snapshot, term)
          .forEach(id -> matches.addNode(snapshot.getNode(id), printed));
    } else {
      snapshot.walkSubtree(root, (node, _) -> matches.addNode(node, printed));
    }
    return matches;
  }

  private Request parseRequest(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody(), 100)) {
      reader.nextDocument();
      reader.expectObject();
      String author = "";
      Id root = context.replica().getDocument().getRootId();
      String find = null;
      String matchDigest = null;
      Operation.Base base = null;
      String replace = null;
      boolean matchesCase = true;
      boolean isWholeWord = false;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "author" -> author = RequestBody.readAuthor(reader);
          case "node" ->
              root = reader.isNull() ? root : RequestIds.parseNodeId(reader.readString(), root);
          case "find" -> find = readText(reader, 1);
          case "replace" -> replace = readText(reader, 0);
          case "matchDigest" -> matchDigest = reader.readNullableString();
          case "base" -> base = BaseJson.readBase(reader);
          case "matchCase" -> matchesCase = reader.readBoolean();
          case "wholeWord" -> isWholeWord = reader.readBoolean();
          default ->
              throw reader.createUnknownFieldError(
                  "find, replace, node, matchCase, wholeWord, matchDigest, base, author");
        }
      }
      Replacement replacement =
          new Replacement(
              reader.requireField("find", find),
              reader.requireField("replace", replace),
              matchesCase,
              isWholeWord);
      reader.expectEnd();
      return new Request(author, root, replacement, matchDigest, base);
    }
  }

  private static String readText(JsonReader reader, int minLength) throws IOException {
    String text = reader.readString();
    if (text.length() < minLength || text.length() > MAX_TEXT_LENGTH) {
      throw reader.createError(
          "has length " + text.length() + ", expected " + minLength + " to " + MAX_TEXT_LENGTH);
    } else if (text.codePoints()
        .anyMatch(
            point ->
                point == OBJECT_CHARACTER || Character.getType(point) == Character.SURROGATE)) {
      throw reader.createError(
          "has an inline object (U+FFFC) or an unpaired surrogate, expected plain text");
    }
    return text;
  }
}
