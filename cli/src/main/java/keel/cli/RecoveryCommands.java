package keel.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import keel.core.ArchiveUnavailableException;
import keel.core.InvalidOperationException;
import keel.formats.json.Json;
import keel.peer.api.recovery.RecoveryPages;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import keel.peer.people.People;
import keel.storage.StoredManual;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that find and bring back deleted subtrees and earlier versions. They print JSON. */
final class RecoveryCommands {
  private RecoveryCommands() {}

  @Command(
      name = "memory",
      description = {
        "List the deleted subtrees, the latest deletion first.",
        "The peer need not be running."
      },
      footer = "%nExample:%n  keel memory --data ~/keel --search 'bilge pump'")
  static final class Memory implements Callable<Integer> {
    @Mixin DataOption data;

    @Option(
        names = "--search",
        paramLabel = "TEXT",
        description =
            "Only subtrees with all words of TEXT in one node, ignoring case and accents.")
    String query = "";

    @Mixin PageOptions page;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return page.printPage(
          data.directory,
          "/memory?q=" + encodeUrl(query) + "&",
          (json, pages) -> pages.writeMemoryPage(json, query, page.cursor, page.limit));
    }
  }

  @Command(
      name = "history",
      description = {
        "List the versions of a node, the latest first.",
        "The peer need not be running."
      })
  static final class History implements Callable<Integer> {
    @Mixin DataOption data;

    @Parameters(paramLabel = "NODE", description = "A node's id, or root.")
    String node = "";

    @Mixin PageOptions page;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return page.printPage(
          data.directory,
          "/nodes/" + encodeUrl(node) + "/history?",
          (json, pages) -> pages.writeHistoryPage(json, node, page.cursor, page.limit));
    }
  }

  @Command(
      name = "undelete",
      description = "Restore a deleted subtree, through the running peer.",
      footer = "%n`keel memory` lists the deleted subtrees.")
  static final class Undelete implements Callable<Integer> {
    @Spec CommandSpec command;
    @Mixin DataOption data;

    @Parameters(paramLabel = "NODE", description = "The id of a deleted node.")
    String node = "";

    @Option(
        names = "--parent",
        paramLabel = "NODE",
        description = "The new parent. Default: the position that it was deleted from.")
    @Nullable String parent;

    @Option(
        names = "--after",
        paramLabel = "NODE",
        description = "With --parent, the preceding sibling. Default: the last child.")
    @Nullable String after;

    @Mixin AuthorOption author;

    @Override
    public Integer call() throws IOException {
      if (parent == null && after != null) {
        throw new ParameterException(command.commandLine(), "--after requires --parent");
      }
      return postEdit(data.directory, "/edits", author, this::writeOperations);
    }

    private void writeOperations(JsonGenerator json) throws IOException {
      json.writeArrayFieldStart("operations");
      json.writeStartObject();
      // Unlike a move alone, a restore tells a later revert that an ancestor had deleted the node.
      json.writeStringField("op", "restore");
      json.writeStringField("node", node);
      if (parent != null) {
        json.writeEndObject();
        json.writeStartObject();
        json.writeStringField("op", "move");
        json.writeStringField("node", node);
        json.writeStringField("parent", parent);
      }
      if (after != null) {
        json.writeStringField("after", after);
      }
      json.writeEndObject();
      json.writeEndArray();
    }
  }

  @Command(
      name = "revert",
      description = "Bring back an earlier version of a node, through the running peer.",
      footer = "%n`keel history` lists the versions.")
  static final class Revert implements Callable<Integer> {
    @Mixin DataOption data;

    @Parameters(paramLabel = "NODE", description = "A node's id, or root.")
    String node = "";

    @Option(
        names = "--to",
        required = true,
        paramLabel = "EDIT",
        description = "The \"edit\" of the version.")
    String edit = "";

    @Option(
        names = "--fields",
        split = ",",
        paramLabel = "FIELD",
        description = "Of label, text, attributes and location. Default: all but location.")
    @Nullable List<String> fields;

    @Mixin AuthorOption author;

    @Override
    public Integer call() throws IOException {
      return postEdit(
          data.directory,
          "/nodes/" + encodeUrl(node) + "/revert",
          author,
          json -> {
            json.writeStringField("edit", edit);
            if (fields != null) {
              json.writeFieldName("fields");
              json.writeArray(fields.toArray(String[]::new), 0, fields.size());
            }
          });
    }
  }

  static final class AuthorOption {
    @Option(
        names = "--author",
        paramLabel = "NAME",
        description = "The name in the history. Default: the user's login name.")
    String name = System.getProperty("user.name", "");
  }

  /** Writes one page from the files of a stopped peer. */
  private interface PageWriter {
    void writePage(JsonGenerator json, RecoveryPages pages) throws IOException;
  }

  static final class PageOptions {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = "--limit", paramLabel = "N", description = "The page size. Default: 20.")
    int limit = 20;

    @Option(
        names = "--cursor",
        paramLabel = "NEXT",
        description = "Continue after the page whose \"next\" this is.")
    String cursor = "";

    private int printPage(Path directory, String pathPrefix, PageWriter writer)
        throws IOException, InterruptedException {
      checkLimit(command, limit, RecoveryPages.MAX_PAGE_SIZE);
      PeerQuery.runQuery(
          directory,
          pathPrefix + "limit=" + limit + "&cursor=" + encodeUrl(cursor),
          RecoveryCommands::printJson,
          () -> printStoredPage(new DataDirectory(directory).openReadOnly(), writer));
      return ExitCode.OK;
    }
  }

  static void checkLimit(CommandSpec command, int limit, int maxLimit) {
    if (limit < 1 || limit > maxLimit) {
      throw new ParameterException(
          command.commandLine(), "--limit is " + limit + ", expected 1 to " + maxLimit);
    }
  }

  private static void printStoredPage(StoredManual manual, PageWriter writer) throws IOException {
    RecoveryPages pages =
        new RecoveryPages(
            manual.document().createSnapshot(), manual.edits(), People.readFrom(manual));
    try {
      printJson(
          new ByteArrayInputStream(JsonFields.encodeObject(json -> writer.writePage(json, pages))));
    } catch (HttpException | InvalidOperationException | ArchiveUnavailableException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  static int postEdit(Path directory, String path, AuthorOption author, JsonFields fields)
      throws IOException {
    byte[] body =
        JsonFields.encodeObject(
            json -> {
              json.writeStringField("author", author.name);
              fields.writeFields(json);
            });
    PeerQuery.postRequest(directory, path, body, RecoveryCommands::printJson);
    return ExitCode.OK;
  }

  static void printJson(InputStream input) throws IOException {
    try (JsonParser parser = Json.createParser(input);
        JsonGenerator json = Json.createGenerator(new StandardOutput())) {
      json.useDefaultPrettyPrinter();
      parser.nextToken();
      json.copyCurrentStructure(parser);
      json.writeRaw(System.lineSeparator());
    }
  }

  private static String encodeUrl(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
