package keel.peer.api.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.document.AnchoredRanges;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.Json;
import keel.formats.presentation.ManualTree;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestIds;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.control.CommentThread;
import keel.peer.control.Comments;
import keel.peer.control.EditAuthors;
import keel.peer.control.Message;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.people.People;
import keel.peer.people.Person;
import keel.peer.people.Role;

/** {@code GET /comments}. */
record CommentListResource(ApiContext context, PresentationQueries queries) implements Handler {
  private enum Status {
    OPEN,
    RESOLVED,
    ALL
  }

  @Override
  public void handleRequest(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    People people = context.authorizer().getPeople();
    Id root = RequestIds.getSubtreeRoot(exchange, snapshot.getRootId());
    boolean includesSubsections = !"false".equals(exchange.getQueryParameter("subsections"));
    Status status = exchange.getEnumParameter("status", Status.OPEN, Status.values());
    Predicate<CommentThread> concernsReader = createReaderFilter(exchange, people);
    int limit = Paging.getPageSize(exchange);
    Predicate<Message> followsCursor = parseCursor(exchange);
    queries.answerOnWorker(
        exchange,
        snapshot,
        (json, presenter) -> {
          ManualTree tree = presenter.tree;
          Comments comments = new Comments(tree.getDocument());
          Predicate<Id> isSelected =
              includesSubsections
                  ? snapshot.createSubtreeFilter(root)
                  : id -> tree.findSection(tree.getNode(id)).id().equals(root);
          List<CommentThread> threads =
              comments.listThreads().stream()
                  .filter(
                      each ->
                          status == Status.ALL
                              || (status == Status.OPEN) == (each.resolution() == null))
                  .filter(concernsReader)
                  .filter(
                      each ->
                          (includesSubsections && root.equals(snapshot.getRootId()))
                              || isSelected.test(comments.findRange(each).node()))
                  .toList();
          Locator locator = new Locator(presenter);
          json.writeNumberField("totalCount", threads.size());
          json.writeArrayFieldStart("items");
          List<CommentThread> remaining =
              threads.stream()
                  .filter(each -> followsCursor.test(each.messages().getFirst()))
                  .toList();
          for (CommentThread thread : remaining.stream().limit(limit).toList()) {
            writeThread(json, thread, comments, locator, people);
          }
          json.writeEndArray();
          Json.writeNullableField(
              json,
              "next",
              remaining.size() > limit
                  ? remaining.get(limit - 1).messages().getFirst().formatCursor()
                  : null);
        });
  }

  /** The cursor is a sort key, so an item that closes or arrives between two pages shifts none. */
  static Predicate<Message> parseCursor(Exchange exchange) {
    String text = exchange.getQueryParameter("cursor");
    if (text == null || text.isEmpty() || text.equals("0")) {
      return _ -> true;
    }
    Paging.Cursor cursor = Paging.Cursor.parse(text);
    return message -> message.isAfter(cursor.node(), cursor.suffix());
  }

  private Predicate<CommentThread> createReaderFilter(Exchange exchange, People people) {
    EditAuthors authors = new EditAuthors(context.replica().getStoredEdits());
    if (!"true".equals(exchange.getQueryParameter("mine"))) {
      return _ -> true;
    } else if (people.hasGrants()) {
      Person person = context.authorizer().requireRole(exchange, Role.READER).person();
      List<String> names = people.listNames(person.id());
      return thread ->
          thread.concernsPerson(
              names, author -> person.id().equals(people.findAuthorId(author)), authors);
    }
    String name = exchange.getQueryParameter("reader");
    if (name == null || name.isEmpty()) {
      throw HttpException.createBadRequest(
          "in a manual without people, mine=true needs the parameter reader");
    }
    return thread -> thread.concernsPerson(List.of(name), name::equalsIgnoreCase, authors);
  }

  private static void writeThread(
      JsonGenerator json, CommentThread thread, Comments comments, Locator locator, People people)
      throws IOException {
    AnchoredRanges.Range range = comments.findRange(thread);
    json.writeStartObject();
    json.writeStringField("id", thread.getId());
    json.writeObjectFieldStart("location");
    locator.writeLocation(json, comments.state().getNode(range.node()));
    json.writeEndObject();
    json.writeStringField("quote", thread.quote());
    if (!thread.printedQuote().equals(thread.quote())) {
      json.writeStringField("printedQuote", thread.printedQuote());
    }
    json.writeNumberField("from", range.from());
    json.writeNumberField("to", range.to());
    if (thread.proposal() != null) {
      json.writeStringField("replacement", thread.proposal().replacement());
      json.writeBooleanField("isApplicable", comments.findProposedSplice(thread) != null);
    }
    json.writeArrayFieldStart("messages");
    for (Message message : thread.messages()) {
      writeMessage(json, message, people);
    }
    json.writeEndArray();
    if (thread.resolution() != null) {
      json.writeFieldName("resolution");
      writeMessage(json, thread.resolution(), people);
    }
    json.writeEndObject();
  }

  static void writeMessage(JsonGenerator json, Message message, People people) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", message.id().toString());
    json.writeStringField("author", people.formatAuthor(message.encodedAuthor()));
    json.writeNumberField("timeMillis", message.timeMillis());
    json.writeStringField("text", message.text());
    json.writeEndObject();
  }
}
