package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import keel.peer.exchangefile.PartStore;
import keel.storage.disk.Disk;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel exchange}: writes and imports exchange files, through the running peer. */
@Command(
    name = "exchange",
    description = "Carry edits by file to a device that has no network.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nExample:%n  keel exchange write --data ~/keel --for hull-12 --to /media/stick%n  keel exchange import --data ~/keel /media/stick/*.keel")
final class ExchangeCommand {
  /** A multiple of the segment size, within the limit of a request body. */
  private static final int SLICE_BYTES = 32 * PartStore.MIN_PART_BYTES;

  @Command(name = "write", description = "Write what a device lacked when it was last heard of.")
  void writeFile(
      @Mixin DataOption data,
      @Option(
              names = "--for",
              required = true,
              paramLabel = "DEVICE",
              description = "A name or id from `keel devices`.")
          String device,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Where to write the file.")
          Path outputDirectory,
      @Option(
              names = "--part-size",
              paramLabel = "MB",
              defaultValue = "2000",
              description = "The largest size of one file (default: ${DEFAULT-VALUE}).")
          int partMegabytes)
      throws IOException {
    if (partMegabytes < 1 || partMegabytes > 2000) {
      throw new IOException("--part-size is " + partMegabytes + ", expected 1 to 2000");
    }
    OutputPaths.requireOutside("--to", outputDirectory, data.directory);
    Files.createDirectories(outputDirectory);
    JsonValues job =
        runJob(
            data.directory,
            "/exchange/exports?partBytes="
                + partMegabytes * 1_000_000
                + PeerQuery.formatParameter("device", device));
    StandardOutput output = new StandardOutput();
    int number = 0;
    for (String part : job.listElements("/parts", "name")) {
      Path file = outputDirectory.resolve(job.getText(part + "/name"));
      PeerQuery.queryRunningPeer(
          data.directory,
          "/exchange/exports/" + job.getText("/id") + "?part=" + ++number,
          body -> saveDurably(body, file));
      output.writeLine(file.toString());
    }
    List<String> omissions = new ArrayList<>();
    if (job.isTrue("/lacksHistory")) {
      omissions.add("part of the history");
    }
    if (job.getNumber("/missingPictureCount") > 0) {
      omissions.add(job.getNumber("/missingPictureCount") + " of the pictures");
    }
    if (!omissions.isEmpty()) {
      System.err.printf(
          "warning: the file has the present manual, but this peer lacks %s, which %s may need for releases. Write another file once `keel status` shows nothing to fetch.%n",
          String.join(" and ", omissions), job.getText("/deviceName"));
      return;
    }
    output.writeLine(
        job.hasValue("/since")
            ? "It has what %s lacked at %s."
                .formatted(job.getText("/deviceName"), job.getText("/since"))
            : "It has the whole manual and its history, since no reachable peer knows what %s holds. Import a file from it to make the next one smaller."
                .formatted(job.getText("/deviceName")));
  }

  @Command(
      name = "import",
      description = "Merge exchange files, or keep parts until the others arrive.")
  int importFiles(
      @Mixin DataOption data,
      @Parameters(
              arity = "1..*",
              paramLabel = "FILE",
              description = "Files or parts, in any order.")
          List<Path> files)
      throws IOException {
    int exitCode = ExitCode.OK;
    Map<String, Path> pathsById = new LinkedHashMap<>();
    for (Path file : files) {
      try {
        pathsById.putIfAbsent(uploadFile(data.directory, file), file);
      } catch (PeerQuery.RefusedRequestException e) {
        exitCode = Failures.reportFailure(new IOException(file + ": " + e.getMessage()));
      } catch (FileSystemException e) {
        exitCode = Failures.reportFailure(e);
      }
    }
    List<IOException> failures = new ArrayList<>();
    // One file may have the edits on which another builds.
    for (int previousCount = -1; previousCount != pathsById.size(); ) {
      previousCount = pathsById.size();
      failures.clear();
      for (String fileId : List.copyOf(pathsById.keySet())) {
        try {
          printImport(runJob(data.directory, "/exchange/imports?file=" + fileId));
          pathsById.remove(fileId);
        } catch (PeerQuery.RefusedRequestException e) {
          failures.add(new IOException(pathsById.get(fileId) + ": " + e.getMessage()));
        }
      }
    }
    for (IOException failure : failures) {
      exitCode = Failures.reportFailure(failure);
    }
    return exitCode;
  }

  private static void printImport(JsonValues job) throws IOException {
    new StandardOutput()
        .writeLine(
            "Imported the file that %s wrote at %s: %s; pictures: %d"
                .formatted(
                    job.getText("/deviceName"),
                    job.getText("/written"),
                    job.isTrue("/hasNewEdits") ? "its edits are merged" : "no new edit",
                    job.getNumber("/pictureCount")));
  }

  /** Returns the id that all parts of its file have. */
  private static String uploadFile(Path dataDirectory, Path file) throws IOException {
    String fileId = null;
    try (InputStream input = Files.newInputStream(file)) {
      for (byte[] slice = input.readNBytes(SLICE_BYTES);
          slice.length > 0;
          slice = input.readNBytes(SLICE_BYTES)) {
        JsonValues reply = postRequest(dataDirectory, "/exchange/segments", slice);
        fileId = reply.hasValue("/file") ? reply.getText("/file") : fileId;
      }
    }
    if (fileId == null) {
      throw new PeerQuery.RefusedRequestException("it is damaged, truncated or no exchange file");
    }
    return fileId;
  }

  private static JsonValues runJob(Path dataDirectory, String path) throws IOException {
    AtomicReference<JsonValues> job =
        new AtomicReference<>(postRequest(dataDirectory, path, new byte[0]));
    JsonValues state = Objects.requireNonNull(job.get());
    while (!state.isTrue("/done")) {
      PeerQuery.queryRunningPeer(
          dataDirectory,
          "/exchange/jobs/" + state.getText("/id"),
          body -> job.set(new JsonValues(body)));
      state = Objects.requireNonNull(job.get());
    }
    return state;
  }

  private static JsonValues postRequest(Path dataDirectory, String path, byte[] content)
      throws IOException {
    AtomicReference<JsonValues> reply = new AtomicReference<>();
    PeerQuery.postRequest(dataDirectory, path, content, body -> reply.set(new JsonValues(body)));
    return Objects.requireNonNull(reply.get());
  }

  /** A USB stick is often removed at once. */
  private static void saveDurably(InputStream content, Path file) throws IOException {
    Files.copy(content, file);
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Disk.syncParentDirectory(file);
  }
}
