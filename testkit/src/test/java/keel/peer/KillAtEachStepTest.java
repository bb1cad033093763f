package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.storage.directory.DataDirectory;
import keel.testkit.process.Directories;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a real process before each storage step of a checkpoint, of archiving and of a join, one
 * process for each step, while a client saves edits. The restarted peer must have every
 * acknowledged edit, and the whole memory area.
 */
class KillAtEachStepTest {
  private static final int CONCURRENT_RUN_COUNT = 4;

  /** With the import and the next checkpoint, enough for a merge of the archive. */
  private static final int ARCHIVE_FILE_COUNT = 14;

  /** Its nodes alone make a checkpoint urgent. */
  private static final int LARGE_CHAPTER_NODE_COUNT = 70_000;

  /** Returns the steps of a process that is to be killed before {@code step}. */
  private interface Run {
    List<String> runUntilStep(String step) throws Exception;
  }

  @TempDir Path directory;

  @Test
  void killDuringCheckpointOrArchivingLosesNothing() throws Exception {
    Path template = createManual("template", 20);
    String expectedExport = "";
    for (int index = 0; index < ARCHIVE_FILE_COUNT; index++) {
      // Each clean shutdown adds a file to the archive, and the next checkpoint merges them.
      try (Peer _ = startPeer(template, null)) {
        PeerClient client = createClient(template);
        deleteNode(client, insertNode(client, createChapter(index, 100)));
        expectedExport = exportNodes(client);
      }
    }
    List<String> expectedLines = expectedExport.lines().toList();

    List<String> steps = runEachStep(step -> killCheckpoint(template, step, expectedLines));

    assertThat(steps)
        .contains(
            "createFile N-0.wal #1",
            "sync N-0.live #1",
            "sync N-0.memory #1",
            "renameFile checkpoint.tmp #1",
            "deleteFile N-0.live #1",
            "renameFile N-0.edits.tmp #1",
            "deleteFile N-0.wal #1",
            "renameFile N-0+N-0.edits.tmp #1",
            "deleteFile N-0.edits #2");
  }

  @Test
  void killDuringJoinLosesNothing() throws Exception {
    Path sourceData = createManual("source", 3000);
    try (Peer _ = startPeer(sourceData, null)) {
      PeerClient client = createClient(sourceData);
      // A memory area of several chunks, which the one checkpoint of the join must hold.
      deleteNode(client, insertNode(client, createChapter(1, 4000)));
      String invitation = client.getJson("/invitation").required("invitation").asText();
      Path witnessData = directory.resolve("witness");
      try (Peer _ = startPeer(witnessData, invitation)) {
        awaitHistory(createClient(witnessData));
        List<String> expectedLines = exportNodes(client).lines().toList();

        List<String> steps = runEachStep(step -> killJoin(invitation, client, step, expectedLines));

        assertThat(steps)
            .contains(
                "sync N-0.live #1",
                "renameFile checkpoint.tmp #1",
                "renameFile manifest.pending #1",
                "sync N-0.memory #1",
                "renameFile N-1.edits.tmp #1");
      }
    }
  }

  private List<String> killCheckpoint(Path template, String step, List<String> expectedLines)
      throws Exception {
    Path data = directory.resolve("checkpoint-" + step.replaceAll("\\W", "-"));
    Directories.copyRecursively(template, data);
    Map<String, String> acknowledged = new HashMap<>();
    String log;
    try (PeerProcess process = PeerProcess.launch(createLauncher(step), data)) {
      try {
        PeerClient client = process.createClient();
        String deleted = insertNode(client, createChapter(0, 5));
        deleteNode(client, deleted);
        acknowledged.put(deleted, "deleted");
        List<?> children = Collections.nCopies(LARGE_CHAPTER_NODE_COUNT, Map.of("type", "para"));
        acknowledged.put(
            insertNode(client, Map.of("type", "chapter", "children", children)), "live");
        saveUntil(client, acknowledged, () -> isArchived(data));
      } catch (IOException e) {
        process.awaitExit();
      }
      log = process.readLog();
    }
    try (Peer _ = startPeer(data, null)) {
      assertContent(createClient(data), expectedLines, acknowledged);
    }
    assertThat(new DataDirectory(data).verify().problems()).as(log).isEmpty();
    return listSteps(log);
  }

  private List<String> killJoin(
      String invitation, PeerClient source, String step, List<String> expectedLines)
      throws Exception {
    Path data = directory.resolve("join-" + step.replaceAll("\\W", "-"));
    Map<String, String> acknowledged = new HashMap<>();
    String log;
    try (PeerProcess process =
        PeerProcess.launch(createLauncher(step), data, "--join", invitation)) {
      try {
        PeerClient client = process.createClient();
        saveUntil(
            client, acknowledged, () -> client.getStatus().required("hasHistory").asBoolean());
      } catch (IOException e) {
        process.awaitExit();
      }
      log = process.readLog();
    }
    try (Peer _ = startPeer(data, invitation)) {
      PeerClient client = createClient(data);
      awaitHistory(client);
      assertContent(client, expectedLines, acknowledged);
      String marker = client.postEdit(createInsert(Map.of("type", "para"))).get("edit").asText();
      Polling.waitUntil("the source has " + marker, () -> source.hasEdit(marker, 1000));
      assertContent(source, expectedLines, acknowledged);
    }
    assertThat(new DataDirectory(data).verify().problems()).as(log).isEmpty();
    return listSteps(log);
  }

  /**
   * Lists the steps of an undisturbed process, and kills one process before each, but only twice
   * before steps of one kind. Returns the steps before which a process was killed.
   */
  private static List<String> runEachStep(Run run) throws Exception {
    List<String> steps =
        run.runUntilStep("none").stream().filter(step -> step.matches(".* #[12]")).toList();
    List<String> killedSteps = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(CONCURRENT_RUN_COUNT)) {
      List<Future<List<String>>> results =
          steps.stream().map(step -> executor.submit(() -> run.runUntilStep(step))).toList();
      for (int index = 0; index < steps.size(); index++) {
        if (results.get(index).get().contains(steps.get(index))) {
          killedSteps.add(steps.get(index));
        }
      }
    }
    return killedSteps;
  }

  private static void saveUntil(
      PeerClient client, Map<String, String> acknowledged, Polling.Condition isDone)
      throws IOException, InterruptedException {
    Polling.waitUntil(
        "the peer has finished or is killed",
        () -> {
          acknowledged.put(
              insertNode(client, Map.of("type", "para", "text", "saved meanwhile")), "live");
          return isDone.isMet();
        });
  }

  private static void assertContent(
      PeerClient client, List<String> expectedLines, Map<String, String> acknowledged)
      throws Exception {
    Set<String> lines = new HashSet<>(exportNodes(client).lines().toList());
    assertThat(expectedLines).filteredOn(line -> !lines.contains(line)).isEmpty();
    for (Map.Entry<String, String> expected : acknowledged.entrySet()) {
      assertThat(client.getNode(expected.getKey()).required("state").asText())
          .isEqualTo(expected.getValue());
    }
  }

  /**
   * Returns whether the first checkpoint of a copy of the template has ended with its archiving.
   */
  private static boolean isArchived(Path data) throws IOException {
    try (Stream<Path> files = Files.list(data)) {
      List<String> names = files.map(file -> file.getFileName().toString()).toList();
      return names.stream().filter(name -> name.endsWith(".wal")).count() == 1
          && names.stream().filter(name -> name.endsWith(".edits")).count() < ARCHIVE_FILE_COUNT / 2
          && names.contains("%08d-0.wal".formatted(ARCHIVE_FILE_COUNT + 2));
    }
  }

  private static List<String> listSteps(String log) {
    return log.lines()
        .filter(line -> line.startsWith(SelfKillingPeer.STEP_MESSAGE))
        .map(line -> line.substring(SelfKillingPeer.STEP_MESSAGE.length()))
        .toList();
  }

  private static void awaitHistory(PeerClient client) throws IOException, InterruptedException {
    Polling.waitUntil(
        "the peer has the old edits", () -> client.getStatus().required("hasHistory").asBoolean());
  }

  private Path createManual(String name, int paragraphCount) {
    List<NodeContent> paragraphs = new ArrayList<>();
    for (int index = 0; index < paragraphCount; index++) {
      paragraphs.add(NodeContent.of("para", "", "Inspect valve " + index));
    }
    Path data = directory.resolve(name);
    NodeContent root = new NodeContent("book", "Manual", "", Map.of(), List.of(), paragraphs);
    Manuals.createManual(data, new ImportedManual(root));
    return data;
  }

  /** Each paragraph has about 200 characters that compress badly. */
  private static Map<String, Object> createChapter(long seed, int paragraphCount) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Object> paragraphs = new ArrayList<>();
    for (int index = 0; index < paragraphCount; index++) {
      paragraphs.add(Map.of("type", "para", "text", random.longs(10).boxed().toList().toString()));
    }
    return Map.of("type", "chapter", "children", paragraphs);
  }

  private static Map<String, Object> createInsert(Map<String, ?> node) {
    return Map.of("op", "insert", "parent", "root", "node", node);
  }

  private static String insertNode(PeerClient client, Map<String, ?> node)
      throws IOException, InterruptedException {
    return client.postEdit(createInsert(node)).at("/created/0").asText();
  }

  private static void deleteNode(PeerClient client, String node)
      throws IOException, InterruptedException {
    client.postEdit(Map.of("op", "delete", "node", node));
  }

  private static Peer startPeer(Path data, String invitation)
      throws IOException, InterruptedException {
    return Peer.start(SelfKillingPeer.createOptions(data, invitation));
  }

  private static PeerClient createClient(Path data) throws IOException {
    return new PeerClient(keel.testkit.process.Endpoint.readFrom(data).orElseThrow());
  }

  private static Launcher createLauncher(String step) {
    return new Launcher(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            SelfKillingPeer.class.getName()),
        Map.of(SelfKillingPeer.STEP_VARIABLE, step));
  }

  /** Omits the index of each deleted node, which the later inserts of its siblings change. */
  private static String exportNodes(PeerClient client) throws Exception {
    return client.getExport("all").replaceAll(",\"index\":[0-9]+}", "}");
  }
}
