package keel.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import keel.formats.ExportFormat;
import keel.formats.Formats;
import keel.formats.json.Json;
import keel.formats.jsonl.ExportScope;
import keel.peer.api.read.ExportQuery;
import keel.peer.blob.ExportBlobs;
import keel.peer.past.StateReader;
import keel.storage.StoredManual;
import keel.storage.directory.DataDirectory;
import keel.storage.past.History;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Write the manual to standard output.",
      "Peers that hold the same edits write the same bytes, except in PDF. The peer need not be running."
    },
    footer = "%nExample:%n  keel export --data ~/keel --format html > manual.html")
final class ExportCommand implements Callable<Integer> {
  @Mixin DataOption data;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description =
          "One of: ${COMPLETION-CANDIDATES}, in either case. Default: jsonl."
              + " Other tools need zip for a DITA map or S1000D publication; its xml is for Keel alone.")
  ExportFormat format = ExportFormat.JSONL;

  @Option(
      names = "--scope",
      paramLabel = "SCOPE",
      description = "manual (the default) is the visible nodes; all adds the deleted ones.")
  ExportScope scope = ExportScope.MANUAL;

  @Option(
      names = "--node",
      paramLabel = "NODE",
      description = "The id of the subtree to export. Default: root.")
  String node = "root";

  @Option(
      names = "--hull",
      paramLabel = "HULL",
      description = "Omit the content that is marked for other hulls. Default: all hulls.")
  @Nullable String hull;

  @Option(
      names = "--allow-missing",
      description = "Write a placeholder for each picture that has not arrived. Default: fail.")
  boolean allowsMissing;

  @Mixin StateOptions states;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SingleFileDetector output = new SingleFileDetector(new StandardOutput());
    PeerQuery.runQuery(
        data.directory,
        "/export?format="
            + Json.getPublicName(format)
            + "&scope="
            + Json.getPublicName(scope)
            + PeerQuery.formatParameter("node", node)
            + PeerQuery.formatParameter("hull", hull)
            + states.formatParameters()
            + "&allowMissing="
            + allowsMissing,
        body -> body.transferTo(output),
        () -> exportStoredManual(output));
    if (output.isSingleFile()) {
      System.err.println(
          "keel: this XML is Keel's own single-file form, which only Keel imports; use --format zip for valid DITA or S1000D files");
    }
    return ExitCode.OK;
  }

  private void exportStoredManual(OutputStream output) throws IOException {
    StoredManual manual = new DataDirectory(data.directory).openReadOnly();
    if (scope == ExportScope.ALL && !manual.hasMemoryArea()) {
      throw new IOException(
          data.directory
              + " has not fetched the deleted nodes yet; run the peer until it has caught up, or"
              + " use --scope manual");
    }
    ExportQuery.Export export =
        new ExportQuery(format, scope, node, states.parseState(), states.parseBaseline(), hull)
            .openExport(
                StateReader.createReadOnly(data.directory),
                new History(manual.document(), manual.edits()));
    Formats.exportDocument(
        export.snapshot(),
        export.request(),
        ExportBlobs.fromDirectory(data.directory, allowsMissing),
        output);
  }
}
