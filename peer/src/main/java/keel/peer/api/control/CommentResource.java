package keel.peer.api.control;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.AnchoredRanges;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.control.CommentThread;
import keel.peer.control.Comments;
import keel.peer.control.EditAuthors;
import keel.peer.control.Fields;
import keel.peer.control.ProposedSplices;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.Role;
import keel.storage.EditReceipt;

/** The requests that add to a thread. Each is saved as an edit. */
record CommentResource(ApiContext context, PresentationQueries queries, KeyedEdits edits) {
  void addComment(Exchange exchange) throws IOException {
    RequestBody request =
        new RequestBody(exchange, "text", "from#", "quote", "revision", "replacement", "author");
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    Id node = RequestIds.parseNodeId(exchange.getPathParameter(), snapshot.getRootId());
    String author = authorizeEdit(exchange, Role.READER, request);
    String text = Fields.checkText("text", request.getValue("text"), false);
    Comments.Quote quote = findQuote(context.replica().getDocument(), node, request);
    EditAuthors authors = new EditAuthors(context.replica().getStoredEdits());
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          String replacement = request.findValue("replacement");
          Comments comments = new Comments(snapshot);
          Operation operation =
              comments.planComment(
                  author,
                  text,
                  comments.presentQuote(quote, queries.createPresenter(snapshot)),
                  replacement == null ? null : Fields.checkText("replacement", replacement, true),
                  authors);
          exchange.runStepOn(
              exchange.getEventLoop(),
              _ ->
                  edits.submitEdit(
                      exchange,
                      author,
                      List.of(operation),
                      receipt -> encodeThread(node, receipt)));
        });
  }

  void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) {
    Id node =
        RequestIds.parseNodeId(
            exchange.getPathParameter(), context.replica().getDocument().getRootId());
    exchange.sendJsonWhenDone(first, receipt -> encodeThread(node, receipt));
  }

  private static JsonFields encodeThread(Id node, EditReceipt receipt) {
    return json -> {
      json.writeStringField("edit", receipt.edit().toString());
      json.writeStringField("comment", CommentThread.formatId(node, receipt.edit()));
    };
  }

  void addReply(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "text", "author");
    String text = Fields.checkText("text", request.getValue("text"), false);
    changeThread(
        exchange,
        Role.READER,
        request,
        (thread, author) -> List.of(Comments.planReply(thread, author, text)));
  }

  void resolveThread(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "seen[]", "author");
    changeThread(
        exchange,
        Role.READER,
        request,
        (thread, author) -> List.of(planResolution(thread, author, request, false)));
  }

  void applyProposal(Exchange exchange) throws IOException {
    RequestBody request = new RequestBody(exchange, "seen[]", "author");
    changeThread(
        exchange,
        Role.AUTHOR,
        request,
        (thread, author) -> {
          if (thread.proposal() == null) {
            throw HttpException.createBadRequest(
                "comment " + thread.getId() + " proposes no replacement");
          }
          Comments comments = new Comments(context.replica().getDocument());
          Operation.Splice splice = comments.findProposedSplice(thread);
          if (splice == null) {
            throw new InvalidOperationException(
                InvalidOperationException.Code.STALE_REVISION,
                "the paragraph has changed since this replacement was proposed; edit its text instead");
          }
          return List.of(
              ProposedSplices.preserveMarks(comments.state().getNode(splice.node()), splice),
              planResolution(thread, author, request, true));
        });
  }

  private void changeThread(
      Exchange exchange,
      Role role,
      RequestBody request,
      BiFunction<CommentThread, String, List<Operation>> planner) {

    String author = authorizeEdit(exchange, role, request);
    CommentThread thread =
        new Comments(context.replica().getDocument()).findThread(exchange.getPathParameter());
    if (thread == null) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND,
          "unknown_comment",
          "this peer has no comment " + JsonReader.quoteValue(exchange.getPathParameter()));
    }
    List<String> seen = request.findList("seen");
    boolean hasUnseenMessages =
        seen != null
            && thread.resolution() == null
            && thread.messages().stream().anyMatch(each -> !seen.contains(each.id().toString()));
    edits.submitEdit(
        exchange,
        author,
        planner.apply(thread, author),
        receipt ->
            json -> {
              KeyedEdits.encodeReceipt(receipt).writeFields(json);
              if (hasUnseenMessages) {
                json.writeBooleanField("hasUnseenMessages", true);
              }
            });
  }

  private static Operation planResolution(
      CommentThread thread, String author, RequestBody request, boolean appliesProposal) {
    List<String> seen = request.findList("seen");
    return Comments.planResolution(
        thread,
        author,
        thread.messages().stream()
            .map(message -> message.id().toString())
            .filter(id -> seen == null || seen.contains(id))
            .toList(),
        appliesProposal);
  }

  /**
   * Finds the quote in the text of the request's revision. Without {@code from}, it must occur
   * once.
   */
  private static Comments.Quote findQuote(Document document, Id id, RequestBody request) {
    String seenRevision = request.findValue("revision");
    NodeView node = document.getNode(id);
    // A thread stays listed if its text is deleted or joined while it is written.
    if (node.state() == NodeState.DELETED && seenRevision == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "node " + node.id() + " is deleted, expected a visible node");
    }
    String quote = request.getValueOrEmpty("quote");
    boolean hasOffset = request.findValue("from") != null;
    if (quote.isEmpty()) {
      if (hasOffset || request.findValue("replacement") != null) {
        throw HttpException.createBadRequest("from and replacement need a quote that is not empty");
      }
      return new Comments.Quote(id, "", "", true);
    }
    String currentRevision = document.getRevision(id);
    String revision = Objects.requireNonNullElse(seenRevision, currentRevision);
    AnchoredRanges.RevisionText seen = document.readText(id, revision);
    String text = seen.getText();
    int from = hasOffset ? request.getInteger("from") : text.indexOf(quote);
    if (!text.startsWith(quote, from)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.STALE_REVISION,
          "the text does not have the quote "
              + JsonReader.quoteValue(quote)
              + (hasOffset ? " at offset " + from : "")
              + "; select it again");
    } else if (!hasOffset && text.lastIndexOf(quote) != from) {
      throw HttpException.createBadRequest(
          "the quote "
              + JsonReader.quoteValue(quote)
              + " occurs more than once; extend it, or give from");
    }
    return new Comments.Quote(
        id, seen.encodeRange(from, from + quote.length()), quote, revision.equals(currentRevision));
  }

  private String authorizeEdit(Exchange exchange, Role role, RequestBody request) {
    return context.authorizer().authorizeEdit(exchange, role, request.getValueOrEmpty("author"));
  }
}
