package keel.benchmarks.core;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Gatherers;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.LocalSite;
import keel.core.document.PendingEdit;
import keel.formats.Formats;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;

/**
 * A trace turned into the inputs of a merge: a data directory with the manual and the offline
 * peer's edits, and the encoded edits of both branches. Each peer of the trace is a site of its
 * own.
 */
record MergeFixture(Path directory) {
  /** Reads {@code manual.jsonl}, {@code local.jsonl} and {@code remote.jsonl} of {@code trace}. */
  void create(Path trace) throws IOException {
    importManual(trace.resolve("manual.jsonl"));
    List<Edit> local = replayBranch(trace.resolve("local.jsonl"));
    writeEdits("remote", replayBranch(trace.resolve("remote.jsonl")));
    saveEdits("local", local, local.size());
  }

  void importManual(Path file) throws IOException {
    getOfflinePeer().create(Formats.importFile(file).root());
  }

  /** Appends {@code edits} to {@code branch} and to the data directory. */
  void saveEdits(String branch, List<Edit> edits, int editsPerCheckpoint) throws IOException {
    DataDirectory data = getOfflinePeer();
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Replica replica =
          data.open(
              new StorageEnvironment(
                  thread, thread, thread, InstantSource.system(), new SplittableRandom(1)));
      if (Files.notExists(getEditFile("base"))) {
        writeEdits("base", readCreation(replica, thread));
      }
      writeEdits(branch, edits);
      for (List<Edit> batch :
          edits.stream().gather(Gatherers.windowFixed(editsPerCheckpoint)).toList()) {
        CompletableFuture.runAsync(() -> replica.appendRemoteEdits(batch), thread)
            .thenComposeAsync(_ -> replica.writeCheckpoint(), thread)
            .join();
      }
      CompletableFuture.completedFuture(replica).thenComposeAsync(Replica::close, thread).join();
    }
  }

  /** Returns the consecutive edits into which the import was split. */
  private static List<Edit> readCreation(Replica replica, ExecutorService thread) {
    List<Edit> edits = new ArrayList<>();
    Id nextId = replica.getDocument().getRootId();
    while (true) {
      Edit edit =
          CompletableFuture.completedFuture(nextId)
              .thenComposeAsync(replica::findEdit, thread)
              .join();
      if (edit == null) {
        return edits;
      }
      edits.add(edit);
      nextId = new Id(edit.site(), edit.lastCounter() + 1);
    }
  }

  /** Returns a new document with the state of the data directory, which it never changes. */
  Document openDocument() throws IOException {
    return getOfflinePeer().openReadOnly().document();
  }

  /** Keeps the present state as that which both branches start from. */
  void saveCommonState() {
    getOfflinePeer().copyTo(new DataDirectory(getCommonDirectory()), List.of());
  }

  Path getCommonDirectory() {
    return directory.resolve("common");
  }

  DataDirectory getOfflinePeer() {
    return new DataDirectory(directory.resolve("offline"));
  }

  /** Returns the encoded edits of the branch {@code base}, {@code local} or {@code remote}. */
  List<byte[]> readEdits(String branch) throws IOException {
    List<byte[]> edits = new ArrayList<>();
    for (ByteReader input = new ByteReader(Files.readAllBytes(getEditFile(branch)));
        input.hasRemaining(); ) {
      edits.add(input.readBytes(input.readCount()));
    }
    return edits;
  }

  /** Appends {@code edits} to {@code branch} only. */
  void writeEdits(String branch, List<Edit> edits) throws IOException {
    ByteWriter output = new ByteWriter(1 << 20);
    for (Edit edit : edits) {
      output.writeVarint(edit.bytes().length);
      output.writeBytes(edit.bytes());
    }
    Files.write(
        getEditFile(branch),
        output.toByteArray(),
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }

  private Path getEditFile(String branch) {
    return directory.resolve(branch + ".edits");
  }

  /** Each peer sees all earlier edits of its branch, as the trace assumes. */
  private List<Edit> replayBranch(Path file) throws IOException {
    Map<Integer, LocalSite> sites = new HashMap<>();
    Map<Integer, Id> ids = new HashMap<>();
    Document document = openDocument();
    document.walkSubtree(document.getRootId(), (node, _) -> ids.put(ids.size(), node.id()) == null);
    List<Edit> edits = new ArrayList<>();
    ObjectMapper json = new ObjectMapper();
    for (String text : Files.readAllLines(file)) {
      JsonNode line = json.readTree(text);
      int peerIndex = line.get("peer").asInt();
      LocalSite site =
          sites.computeIfAbsent(
              peerIndex, _ -> document.createLocalSite(0, new SplittableRandom(peerIndex)));
      // Both branches span the same period, so that their moves interleave in time.
      long wallClockMillis =
          System.currentTimeMillis() / 86_400_000 * 86_400_000
              + 86_400_000
              + edits.size() * (peerIndex == 0 ? 3L : 1L);
      PendingEdit pending =
          document.prepareEdit(
              site, "engineer " + peerIndex, List.of(createOperation(line, ids)), wallClockMillis);
      pending.commit();
      pending.getCreated().forEach(id -> ids.put(line.get("key").asInt(), id));
      edits.add(pending.getEdit());
    }
    return edits;
  }

  private static Operation createOperation(JsonNode line, Map<Integer, Id> ids) {
    Function<String, Id> getId = field -> Objects.requireNonNull(ids.get(line.get(field).asInt()));
    Position position =
        line.hasNonNull("after") ? new Position.After(getId.apply("after")) : Position.FIRST;
    return switch (line.get("op").asText()) {
      case "text" ->
          new Operation.Splice(
              getId.apply("node"),
              line.get("offset").asInt(),
              line.get("delete").asInt(),
              line.get("insert").asText(),
              null);
      case "insert" ->
          new Operation.Insert(
              getId.apply("parent"),
              position,
              NodeContent.of(
                  line.get("type").asText(),
                  line.get("label").asText(),
                  line.get("text").asText()));
      case "move" -> new Operation.Move(getId.apply("node"), getId.apply("parent"), position);
      case "delete" -> new Operation.Delete(getId.apply("node"));
      case "relabel" -> new Operation.Relabel(getId.apply("node"), line.get("label").asText());
      default -> throw new IllegalArgumentException("unknown op in " + line);
    };
  }
}
