package keel.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import keel.core.DocumentView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.peer.api.context.Paging;
import keel.peer.api.release.ComparisonAuthors;
import keel.peer.api.release.ComparisonListing;
import keel.peer.api.release.ComparisonPage;
import keel.peer.api.release.ReleaseJson;
import keel.peer.control.EditAuthors;
import keel.peer.http.JsonFields;
import keel.peer.past.StateReader;
import keel.peer.past.StateSelector;
import keel.peer.people.People;
import keel.storage.StoredManual;
import keel.storage.directory.DataDirectory;
import keel.storage.past.History;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that issue, list and compare releases. They print JSON. */
final class ReleaseCommands {
  private ReleaseCommands() {}

  @Command(
      name = "release",
      description = {
        "Name the manual as it stands, through the running peer.",
        "After a `keel check`, it fails if the manual has changed since.",
        "A release is permanent. `keel export --release NAME` exports it on any peer."
      },
      footer = "%nExample:%n  keel release --data ~/keel 'Revision B'")
  static final class Issue implements Callable<Integer> {
    @Mixin DataOption data;

    @Parameters(paramLabel = "NAME", description = "A name that no release has.")
    String name = "";

    @Option(
        names = "--checked",
        paramLabel = "VERSION",
        description = "Release the state that a check of the last 10 minutes described.")
    @Nullable String checkedVersion;

    @Option(
        names = "--unchecked",
        description = "Include the edits that arrived after the last check.")
    boolean isUnchecked;

    @Mixin RecoveryCommands.AuthorOption author;
    @Mixin PassphraseOption passphrase;

    @Override
    public Integer call() throws IOException {
      CheckedVersion lastCheck = new CheckedVersion(data.directory);
      String version =
          checkedVersion != null || isUnchecked ? checkedVersion : lastCheck.readCurrentVersion();
      String secret =
          new PeopleClient(data.directory).isSignedIn() ? passphrase.readPassphrase(false) : null;
      int exitCode =
          RecoveryCommands.postEdit(
              data.directory,
              "/releases",
              author,
              json -> {
                json.writeStringField("name", name);
                if (version != null) {
                  json.writeStringField("version", version);
                }
                if (secret != null) {
                  json.writeStringField("passphrase", secret);
                }
              });
      lastCheck.deleteVersion();
      return exitCode;
    }
  }

  @Command(
      name = "withdraw-release",
      description = {
        "Sign that nobody may work to a release.",
        "It stays readable, and its exports say that it is withdrawn."
      })
  static final class Withdraw implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin PassphraseOption passphrase;

    @Option(
        names = "--reason",
        required = true,
        paramLabel = "TEXT",
        description = "The reason, which is signed too.")
    String reason = "";

    @Parameters(paramLabel = "RELEASE", description = "Its name or id.")
    String release = "";

    @Override
    public Integer call() throws IOException {
      String secret = passphrase.readPassphrase(false);
      byte[] body =
          JsonFields.encodeObject(
              json -> {
                json.writeStringField("release", release);
                json.writeStringField("reason", reason);
                json.writeStringField("passphrase", secret);
              });
      PeerQuery.postRequest(
          data.directory, "/release-withdrawals", body, RecoveryCommands::printJson);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "releases",
      description = {"List the releases, the oldest first.", "The peer need not be running."})
  static final class Listing implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return printReply(data.directory, "/releases", ReleaseJson::writeList);
    }
  }

  @Command(
      name = "compare",
      description = {
        "List the changes since a release or a time, in the order of the manual.",
        "The peer need not be running."
      },
      footer = "%nExample:%n  keel compare --data ~/keel --since-release 'Rev A' --release 'Rev B'")
  static final class Compare implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin StateOptions states;
    @Spec CommandSpec command;

    @Option(
        names = "--node",
        paramLabel = "NODE",
        description = "The id of the subtree to compare. Default: root.")
    String node = "root";

    @Option(names = "--limit", paramLabel = "N", description = "The page size. Default: 1000.")
    int limit = 1000;

    @Option(
        names = "--cursor",
        paramLabel = "NEXT",
        description = "Continue after the page whose \"next\" this is.")
    String cursor = "";

    @Option(names = "--authors", description = "Name who made each change.")
    boolean namesAuthors;

    @Override
    public Integer call() throws IOException, InterruptedException {
      StateSelector baseline = states.parseBaseline();
      if (baseline == null) {
        throw new ParameterException(
            command.commandLine(), "expected --since-release or --since-time");
      }
      RecoveryCommands.checkLimit(command, limit, Paging.MAX_PAGE_SIZE);
      return printReply(
          data.directory,
          "/comparison?limit="
              + limit
              + PeerQuery.formatParameter("cursor", cursor)
              + PeerQuery.formatParameter("node", node)
              + PeerQuery.formatParameter("authors", Boolean.toString(namesAuthors))
              + states.formatParameters(),
          (json, reader, history, people) ->
              new ComparisonPage(
                      cursor,
                      limit,
                      namesAuthors
                          ? new ComparisonAuthors(new EditAuthors(history.edits()), people)
                          : null)
                  .writeFields(
                      json,
                      new ComparisonListing(
                          reader.openState(baseline, history),
                          reader.openState(states.parseState(), history),
                          node),
                      state -> createPresenter(state.snapshot())));
    }
  }

  static Presenter createPresenter(DocumentView state) {
    TargetIndex targets = TargetIndex.build(state);
    return new Presenter(new ManualTree(state), () -> targets);
  }

  /** Writes a reply from the files of a stopped peer. */
  private interface StoredReply {
    void writeFields(JsonGenerator json, StateReader reader, History history, People people)
        throws IOException;
  }

  private static int printReply(Path directory, String path, StoredReply reply)
      throws IOException, InterruptedException {
    PeerQuery.runQuery(
        directory,
        path,
        RecoveryCommands::printJson,
        () -> {
          StoredManual manual = new DataDirectory(directory).openReadOnly();
          History history = new History(manual.document(), manual.edits());
          RecoveryCommands.printJson(
              new ByteArrayInputStream(
                  JsonFields.encodeObject(
                      json ->
                          reply.writeFields(
                              json,
                              StateReader.createReadOnly(directory),
                              history,
                              People.readFrom(manual)))));
        });
    return ExitCode.OK;
  }
}
