package keel.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import keel.formats.json.JsonReader;
import keel.peer.api.context.Paging;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that review, revert and replace through the running peer. They print JSON. */
final class ReviewCommands {
  private ReviewCommands() {}

  @Command(
      name = "replace",
      description = "Replace a text in all titles and paragraphs, as one edit.",
      footer = "%nExample:%n  keel replace --data ~/keel --preview 'SAE 30' 'SAE 40'")
  static final class Replace implements Callable<Integer> {
    @Mixin DataOption data;

    @Parameters(
        index = "0",
        paramLabel = "FIND",
        converter = VerbatimConverter.class,
        description = "The text to replace.")
    String find = "";

    @Parameters(index = "1", paramLabel = "REPLACE", description = "The new text.")
    String replace = "";

    @Mixin SubtreeOption subtree;

    @Option(names = "--ignore-case", description = "Match upper and lower case alike.")
    boolean ignoresCase;

    @Option(names = "--whole-word", description = "Skip parts of longer words and numbers.")
    boolean isWholeWord;

    @Mixin PreviewOption preview;
    @Mixin RecoveryCommands.AuthorOption author;

    @Override
    public Integer call() throws IOException {
      int[] matchCount = {0};
      if (!preview.isPreview) {
        PeerQuery.postRequest(
            data.directory,
            "/replacements/preview",
            JsonFields.encodeObject(this::writeRequest),
            body -> matchCount[0] = readMatchCount(body));
      }
      RecoveryCommands.postEdit(
          data.directory, preview.getPath("/replacements"), author, this::writeRequest);
      if (!preview.isPreview) {
        System.err.println("Occurrences replaced: " + matchCount[0]);
      }
      return ExitCode.OK;
    }

    private void writeRequest(JsonGenerator json) throws IOException {
      json.writeStringField("find", find);
      json.writeStringField("replace", replace);
      json.writeStringField("node", subtree.node);
      json.writeBooleanField("matchCase", !ignoresCase);
      json.writeBooleanField("wholeWord", isWholeWord);
    }

    private static int readMatchCount(InputStream body) throws IOException {
      try (JsonReader reader = new JsonReader(body)) {
        reader.nextDocument();
        reader.expectObject();
        while (!reader.requireField("matchCount", reader.nextField()).equals("matchCount")) {
          reader.skipValue();
        }
        return reader.readClampedInt();
      }
    }
  }

  @Command(
      name = "edits",
      description = "List edits by person, time or subtree, the latest first.",
      footer = "%nExample:%n  keel edits --data ~/keel --by Ada --since '2027-01-08 06:00'")
  static final class Edits implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin FilterOptions filter;
    @Mixin RecoveryCommands.PageOptions page;

    @Override
    public Integer call() throws IOException {
      return printPage(data, "/edits", filter.getParameters(), page);
    }
  }

  @Command(
      name = "undo",
      description = {
        "Revert anyone's edits as one edit, and keep later work.",
        "Name the edits, or select them with --by or --since."
      },
      footer = "%nThe reply's \"skipped\" has the nodes that someone has changed since.")
  static final class Undo implements Callable<Integer> {
    @Mixin DataOption data;

    @Parameters(paramLabel = "EDIT", description = "An id from `keel edits`.")
    List<String> edits = new ArrayList<>();

    @Mixin FilterOptions filter;
    @Mixin PreviewOption preview;
    @Mixin RecoveryCommands.AuthorOption author;

    @Override
    public Integer call() throws IOException {
      return RecoveryCommands.postEdit(
          data.directory, preview.getPath("/reverts"), author, this::writeSelection);
    }

    private void writeSelection(JsonGenerator json) throws IOException {
      if (!edits.isEmpty()) {
        json.writeFieldName("edits");
        json.writeArray(edits.toArray(String[]::new), 0, edits.size());
      }
      for (Map.Entry<String, String> parameter : filter.getParameters().entrySet()) {
        json.writeStringField(parameter.getKey(), parameter.getValue());
      }
    }
  }

  @Command(
      name = "changes",
      description = "List what others changed since you last marked the list as read.")
  static final class Changes implements Callable<Integer> {
    /** The value of {@code --mark-read} without an argument; no token has a space. */
    private static final String ALL_CHANGES = "all changes";

    @Mixin DataOption data;

    @Option(
        names = "--reader",
        paramLabel = "NAME",
        description =
            "Your name in the editor. Default: the signed-in person, or else the login name.")
    @Nullable String readerName;

    @Option(
        names = "--mark-read",
        arity = "0..1",
        fallbackValue = ALL_CHANGES,
        paramLabel = "TOKEN",
        description = "Mark the listing with this \"readToken\" as read. Default: everything.")
    @Nullable String readToken;

    @Mixin SubtreeOption subtree;
    @Mixin RecoveryCommands.PageOptions page;

    @Override
    public Integer call() throws IOException {
      String token = readToken;
      String reader =
          readerName != null
              ? readerName
              : new PeopleClient(data.directory)
                  .findSignedInName()
                  .orElse(System.getProperty("user.name", ""));
      if (token == null) {
        return printPage(
            data,
            "/changes",
            Map.of("reader", reader, "node", subtree.node, "nodeLimit", "100"),
            page);
      }
      if (!subtree.node.equals("root")) {
        throw new IOException(
            "--mark-read marks the whole manual, so it cannot have --node " + subtree.node);
      }
      JsonFields body =
          json -> {
            json.writeStringField("reader", reader);
            if (!token.equals(ALL_CHANGES)) {
              json.writeStringField("readToken", token);
            }
          };
      PeerQuery.postRequest(
          data.directory, "/changes/read", JsonFields.encodeObject(body), _ -> {});
      return ExitCode.OK;
    }
  }

  @Command(
      name = "conflicts",
      description = "List the open conflicts by cause, changed numbers and warnings first.")
  static final class Conflicts implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin PersonOption person;
    @Mixin SubtreeOption subtree;

    @Option(
        names = "--kind",
        paramLabel = "KIND",
        description = "Only this kind, such as concurrent_text.")
    @Nullable String kind;

    @Mixin RecoveryCommands.PageOptions page;

    @Override
    public Integer call() throws IOException {
      Map<String, String> parameters = new TreeMap<>(Map.of("node", subtree.node));
      addParameter(parameters, "by", person.name);
      addParameter(parameters, "kind", kind);
      return printPage(data, "/conflicts/groups", parameters, page);
    }
  }

  /** Accepts U+FFFD, so that such characters in the manual can be replaced. */
  static final class VerbatimConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      return text;
    }
  }

  static final class SubtreeOption {
    @Option(names = "--node", paramLabel = "NODE", description = "Only this node's subtree.")
    String node = "root";
  }

  static final class PersonOption {
    @Option(names = "--by", paramLabel = "NAME", description = "Only those of this person.")
    @Nullable String name;
  }

  static final class PreviewOption {
    @Option(
        names = "--preview",
        description = "Print the total and the first changes, and change nothing.")
    boolean isPreview;

    String getPath(String path) {
      return isPreview ? path + "/preview" : path;
    }
  }

  static final class FilterOptions {
    @Mixin PersonOption person;

    @Option(
        names = "--since",
        paramLabel = "TIME",
        converter = DeviceCommands.TimeConverter.class,
        description = "Only edits from this time on, such as '2027-01-08 06:00'.")
    @Nullable Instant since;

    @Option(
        names = "--until",
        paramLabel = "TIME",
        converter = DeviceCommands.TimeConverter.class,
        description = "Only edits before this time.")
    @Nullable Instant until;

    @Mixin SubtreeOption subtree;

    Map<String, String> getParameters() {
      Map<String, String> parameters = new TreeMap<>(Map.of("node", subtree.node));
      addParameter(parameters, "by", person.name);
      addParameter(parameters, "since", since);
      addParameter(parameters, "until", until);
      return parameters;
    }
  }

  private static void addParameter(
      Map<String, String> parameters, String name, @Nullable Object value) {
    if (value != null) {
      parameters.put(name, value.toString());
    }
  }

  private static int printPage(
      DataOption data,
      String path,
      Map<String, String> parameters,
      RecoveryCommands.PageOptions page)
      throws IOException {
    RecoveryCommands.checkLimit(page.command, page.limit, Paging.MAX_PAGE_SIZE);
    StringBuilder target = new StringBuilder(path + "?limit=" + page.limit);
    target.append(PeerQuery.formatParameter("cursor", page.cursor.isEmpty() ? null : page.cursor));
    parameters.forEach((name, value) -> target.append(PeerQuery.formatParameter(name, value)));
    PeerQuery.queryRunningPeer(data.directory, target.toString(), RecoveryCommands::printJson);
    return ExitCode.OK;
  }
}
