package keel.cli;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel comments}: lists threads and adds to them. It prints JSON. */
@Command(
    name = "comments",
    description = "List, add and resolve comments, through the running peer.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nExample:%n  keel comments add --data ~/keel --quote '50 Nm' --replacement '55 Nm' NODE 'See bulletin 12'")
final class CommentsCommand {
  /** Names a thread, and who adds to it. */
  static final class ThreadOptions {
    @Mixin DataOption data;
    @Mixin RecoveryCommands.AuthorOption author;

    @Parameters(
        index = "0",
        paramLabel = "COMMENT",
        description = "Its id in `keel comments list`.")
    String id = "";

    JsonValues postEdit(String resource, JsonFields fields) throws IOException {
      byte[] body =
          JsonFields.encodeObject(
              json -> {
                json.writeStringField("author", author.name);
                fields.writeFields(json);
              });
      ByteArrayOutputStream reply = new ByteArrayOutputStream();
      PeerQuery.postRequest(
          data.directory,
          "/comments/" + PeerQuery.encodeValue(id) + "/" + resource,
          body,
          input -> input.transferTo(reply));
      RecoveryCommands.printJson(new ByteArrayInputStream(reply.toByteArray()));
      return new JsonValues(new ByteArrayInputStream(reply.toByteArray()));
    }

    /** Closes the messages that were listed, or all if the thread was not. */
    void postResolution(String resource) throws IOException {
      List<String> seenIds = new ListedComments(data.directory).findMessageIds(id);
      JsonValues reply =
          postEdit(
              resource,
              json -> {
                if (seenIds != null) {
                  json.writeFieldName("seen");
                  json.writeArray(seenIds.toArray(String[]::new), 0, seenIds.size());
                }
              });
      if (reply.isTrue("/hasUnseenMessages")) {
        System.err.println(
            "warning: the thread stays open, as it has a message since `keel comments list`; list it, and resolve it again");
      }
    }
  }

  @Command(name = "list", description = "List the open threads, the oldest first.")
  void listThreads(
      @Mixin DataOption data,
      @Mixin RecoveryCommands.AuthorOption author,
      @Option(names = "--node", paramLabel = "NODE", description = "Only those in this subtree.")
          @Nullable String node,
      @Option(names = "--all", description = "Include the resolved ones.") boolean includesResolved,
      @Option(names = "--mine", description = "Only those that concern you.") boolean isOwnOnly,
      @Option(
              names = "--cursor",
              paramLabel = "NEXT",
              description = "Continue after the page whose \"next\" this is.")
          @Nullable String cursor)
      throws IOException {
    PeerQuery.queryRunningPeer(
        data.directory,
        "/comments?mine="
            + isOwnOnly
            + PeerQuery.formatParameter("status", includesResolved ? "all" : "open")
            + PeerQuery.formatParameter("reader", author.name)
            + PeerQuery.formatParameter("node", node)
            + PeerQuery.formatParameter("cursor", cursor),
        input -> {
          byte[] page = input.readAllBytes();
          new ListedComments(data.directory)
              .savePage(new JsonValues(new ByteArrayInputStream(page)));
          RecoveryCommands.printJson(new ByteArrayInputStream(page));
        });
  }

  @Command(name = "add", description = "Comment on a node, or on a part of its text.")
  void addComment(
      @Mixin DataOption data,
      @Mixin RecoveryCommands.AuthorOption author,
      @Option(
              names = "--quote",
              paramLabel = "TEXT",
              description = "The part of the text; it must occur once.")
          @Nullable String quote,
      @Option(
              names = "--replacement",
              paramLabel = "TEXT",
              description = "Propose this in place of the quote.")
          @Nullable String replacement,
      @Parameters(paramLabel = "NODE", description = "The id of the node.") String node,
      @Parameters(paramLabel = "TEXT", description = "The comment.") String text)
      throws IOException {
    RecoveryCommands.postEdit(
        data.directory,
        "/nodes/" + PeerQuery.encodeValue(node) + "/comments",
        author,
        json -> {
          json.writeStringField("text", text);
          json.writeStringField("quote", quote == null ? "" : quote);
          if (replacement != null) {
            json.writeStringField("replacement", replacement);
          }
        });
  }

  @Command(name = "reply", description = "Add to a thread. That reopens a resolved one.")
  void addReply(
      @Mixin ThreadOptions thread,
      @Parameters(index = "1", paramLabel = "TEXT", description = "The reply.") String text)
      throws IOException {
    JsonValues receipt = thread.postEdit("replies", json -> json.writeStringField("text", text));
    new ListedComments(thread.data.directory).saveOwnReply(thread.id, receipt.getText("/edit"));
  }

  @Command(name = "resolve", description = "Close a thread.")
  void resolveThread(@Mixin ThreadOptions thread) throws IOException {
    thread.postResolution("resolution");
  }

  @Command(name = "apply", description = "Make the proposed replacement, and close its thread.")
  void applyProposal(@Mixin ThreadOptions thread) throws IOException {
    thread.postResolution("application");
  }
}
