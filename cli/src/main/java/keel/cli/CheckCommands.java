package keel.cli;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import keel.core.document.BlobReferences;
import keel.formats.presentation.Presenter;
import keel.peer.api.control.AuditExport;
import keel.peer.api.control.ReleaseCheck;
import keel.peer.http.JsonFields;
import keel.peer.people.People;
import keel.storage.StoredManual;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import keel.storage.past.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

/** The commands for a publisher's check and an auditor's record. The peer need not be running. */
final class CheckCommands {
  private CheckCommands() {}

  @Command(
      name = "check",
      description = {
        "List what should be settled before a release, and exit with status 1 if there is any.",
        "That is broken references, missing pictures and parts, empty warnings, open conflicts and comments, and unapproved sections."
      })
  static final class Check implements Callable<Integer> {
    @Mixin DataOption data;
    private long findingCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
      PeerQuery.runQuery(
          data.directory,
          "/check",
          body -> {
            JsonValues reply = new JsonValues(body);
            // The output can fail, as when a pager is closed early.
            new CheckedVersion(data.directory).saveVersion(reply.getText("/version"));
            printFindings(reply);
          },
          this::checkFiles);
      return findingCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void checkFiles() throws IOException {
      StoredManual manual = new DataDirectory(data.directory).openReadOnly();
      History history = new History(manual.document(), manual.edits());
      Set<String> blobs =
          Set.copyOf(
              new BlobStore(data.directory)
                  .listBlobs(() -> BlobReferences.findHashes(history.present()))
                  .hashes());
      ReleaseCheck check = new ReleaseCheck(history, People.readFrom(manual), blobs);
      Presenter presenter = ReleaseCommands.createPresenter(history.present());
      printFindings(
          new JsonValues(
              new ByteArrayInputStream(
                  JsonFields.encodeObject(json -> check.writeFields(json, presenter)))));
    }

    private void printFindings(JsonValues reply) throws IOException {
      StandardOutput output = new StandardOutput();
      for (String group : reply.listElements("/groups", "kind")) {
        long count = reply.getNumber(group + "/count");
        findingCount += count;
        output.writeLine(reply.getText(group + "/kind").replace('_', ' ') + ": " + count);
        List<String> items = reply.listElements(group + "/items", "node");
        for (String item : items) {
          String section =
              reply.getText(item + "/section/number")
                  + " "
                  + reply.getText(item + "/section/title");
          output.writeLine(
              "  %s  %s  %s"
                  .formatted(
                      reply.getText(item + "/node"), section.strip(), reply.getText(item + "/text"))
                  .stripTrailing());
        }
        if (count > items.size()) {
          output.writeLine("  and " + (count - items.size()) + " more");
        }
      }
      if (findingCount == 0) {
        output.writeLine("The check found nothing.");
      }
    }
  }

  @Command(
      name = "audit",
      description = "Print who changed, approved and released what, as JSON Lines.")
  static final class Audit implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException, InterruptedException {
      StandardOutput output = new StandardOutput();
      PeerQuery.runQuery(
          data.directory,
          "/audit",
          body -> body.transferTo(output),
          () -> {
            StoredManual manual = new DataDirectory(data.directory).openReadOnly();
            new AuditExport(
                    new History(manual.document(), manual.edits()), People.readFrom(manual), output)
                .writeLines();
          });
      output.flush();
      return ExitCode.OK;
    }
  }
}
