package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Version;
import keel.formats.importer.ImportedManual;
import keel.peer.access.AdminKey;
import keel.replication.PeerAddress;
import keel.storage.archive.ArchiveFile;
import keel.storage.archive.ArchiveSegment;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.segment.NamedIds;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  private static final String PARAGRAPH = "{'type':'para','text':'%s'}";

  @TempDir Path directory;

  @Test
  void backupDuringEditsAndCheckpointsHasEveryAcknowledgedEdit() throws Exception {
    Path source = directory.resolve("source");
    List<String> acknowledgedIds = new CopyOnWriteArrayList<>();
    AtomicBoolean isStopping = new AtomicBoolean();
    try (PeerFixture peer = PeerFixture.createManual(source);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                // Large edits, so that the log is rotated, archived and deleted again and again.
                String node = PARAGRAPH.formatted("Tighten to 50 Nm. ".repeat(1000));
                while (!isStopping.get()) {
                  acknowledgedIds.addAll(peer.insertNode("root", node));
                }
                return null;
              });
      try {
        for (int index = 0; index < 5 || (getFirstLog(source) < 4 && !writer.isDone()); index++) {
          List<String> expectedIds = new ArrayList<>(acknowledgedIds);
          Path backup = directory.resolve("backup-" + index);
          Manuals.copyManual(source, backup);
          Version version = new DataDirectory(backup).openReadOnly().document().getVersion();
          assertThat(expectedIds).allMatch(id -> version.contains(Id.parse(id)));
        }
      } finally {
        isStopping.set(true);
      }
      writer.get();
    }
  }

  @Test
  void restoredCopyEditsOfflineAndMergesWithItsSource() throws Exception {
    Path source = directory.resolve("source");
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    try (PeerFixture original = PeerFixture.createManual(source)) {
      original.insertNode("root", PARAGRAPH.formatted("before the backup"));
      String expectedExport = original.getExport("all");
      Manuals.copyManual(source, backup);
      original.insertNode("root", PARAGRAPH.formatted("after the backup"));
      original.setOnline(false);
      Manuals.copyManual(backup, restored);
      try (PeerFixture copy = PeerFixture.startPeer(restored, original.getInvitation())) {
        assertThat(copy.getExport("all")).isEqualTo(expectedExport);
        assertThat(copy.getStatus().get("deviceId"))
            .isNotEqualTo(original.getStatus().get("deviceId"));
        copy.insertNode("root", PARAGRAPH.formatted("on the copy"));
        original.setOnline(true);
        copy.waitUntilIdentical(original);
        assertThat(copy.getExport("manual"))
            .contains("before the backup", "after the backup", "on the copy");
      }
    }
  }

  @Test
  void backupAfterARevocationJoinsWithoutAnInvitation() throws Exception {
    Path source = directory.resolve("source");
    Path copyData = directory.resolve("copy");
    AdminKey key = AdminKey.generate();
    Manuals.createManual(source, new ImportedManual(NodeContent.of("book", "Manual", "")), key);
    try (PeerFixture original = PeerFixture.startPeer(source, null)) {
      PeerFixture.startPeer(directory.resolve("lost"), original.getInvitation()).close();
      for (JsonNode device : original.sendGet("/devices").getJson().get("devices")) {
        if (!device.get("status").asText().equals("self")) {
          new OpenApiClient(original)
              .callApi(
                  "POST /revocations",
                  "",
                  "{'adminKey':'%s','devices':['%s'],'lostSince':'%s'}"
                      .formatted(key.encode(), device.get("id").asText(), Instant.now()));
        }
      }
      Manuals.copyManual(source, copyData);
      original.insertNode("root", PARAGRAPH.formatted("after the backup"));
      InetSocketAddress address =
          new InetSocketAddress(
              PeerFixture.FREE_PORT.getAddress(),
              PeerAddress.parse(original.peer.getEndpoint().listen()).port());
      PeerOptions options =
          new PeerOptions(
              copyData,
              PeerFixture.FREE_PORT,
              null,
              PeerFixture.FREE_PORT,
              null,
              List.of(address),
              false);
      try (PeerFixture copy = new PeerFixture(Peer.start(options))) {
        assertThat(copy.sendGet("/devices").body()).contains("revoked");
        copy.waitUntilIdentical(original);
      }
    }
  }

  @Test
  void incrementalBackupLinksOnlyTheIntactUnchangedFiles() throws Exception {
    Path source = directory.resolve("source");
    Path monday = directory.resolve("monday");
    Path tuesday = directory.resolve("tuesday");
    String intactBlob;
    String damagedBlob;
    String expectedExport;
    try (PeerFixture peer = PeerFixture.createManual(source)) {
      intactBlob = "blobs/" + peer.storeBlob("image/png", new byte[1000]);
      damagedBlob = "blobs/" + peer.storeBlob("image/png", new byte[2000]);
      Manuals.copyManual(source, monday);
      peer.insertNode("root", PARAGRAPH.formatted("after the first backup"));
      expectedExport = peer.getExport("all");
      String table = listNames(monday, ".live").getFirst();
      for (String name : List.of(table, damagedBlob)) {
        byte[] bytes = Files.readAllBytes(monday.resolve(name));
        bytes[bytes.length / 2] ^= 1;
        Files.write(monday.resolve(name), bytes);
      }

      Manuals.copyManual(source, tuesday, monday);
    }

    for (String name : List.of(listNames(monday, ".edits").getFirst(), intactBlob)) {
      assertThat(Files.isSameFile(monday.resolve(name), tuesday.resolve(name))).as(name).isTrue();
    }
    assertThat(new DataDirectory(tuesday).verify().problems()).isEmpty();
    assertThat(new BlobStore(tuesday).verifyBlobs()).isEmpty();
    assertThat(new BlobStore(tuesday).listBlobs()).isEqualTo(new BlobStore(source).listBlobs());
    Manuals.restoreManual(tuesday, directory.resolve("restored"));
    try (PeerFixture restored = PeerFixture.startPeer(directory.resolve("restored"), null)) {
      assertThat(restored.getExport("all")).isEqualTo(expectedExport);
    }
  }

  @Test
  void damagedSourceAndOccupiedTargetAreRefused() throws Exception {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    PeerFixture.createManual(source).close();
    assertThatThrownBy(() -> Manuals.copyManual(source, source)).hasMessageContaining("not empty");
    assertThat(new DataDirectory(source).verify().problems()).isEmpty();

    Path archive = source.resolve(listNames(source, ".edits").getFirst());
    byte[] bytes = Files.readAllBytes(archive);
    bytes[bytes.length / 2] ^= 1;
    Files.write(archive, bytes);
    assertThatThrownBy(() -> Manuals.copyManual(source, target))
        .hasMessageContaining(archive.getFileName().toString());
    assertThat(listNames(target, "")).containsExactly("lock");
  }

  @Test
  void restoreReportsATruncatedLogWithoutAMirror() throws Exception {
    Path source = directory.resolve("source");
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    String intactNode;
    try (PeerFixture peer = PeerFixture.createManual(source)) {
      intactNode = peer.insertNode("root", PARAGRAPH.formatted("intact")).getFirst();
      peer.insertNode("root", PARAGRAPH.formatted("Tighten to 50 Nm."));
      Manuals.copyManual(source, backup);
    }
    // Backups of formats 1 and 2 have no mirror.
    Files.delete(backup.resolve(listNames(backup, ".mirror").getLast()));
    Path log = backup.resolve(listNames(backup, ".wal").getLast());
    byte[] bytes = Files.readAllBytes(log);
    Files.write(log, Arrays.copyOf(bytes, bytes.length - 3 * LogFormat.MARKER_BYTES));

    Manuals.restoreManual(backup, restored);

    DataDirectory result = new DataDirectory(restored);
    assertThat(result.readRepairNotes()).anyMatch(note -> note.contains("saved edits are lost"));
    assertThat(result.openReadOnly().document().getVersion().contains(Id.parse(intactNode)))
        .isTrue();
  }

  @Test
  void restoreSortsTheHistoryOfAnEarlierRelease() throws Exception {
    Path backup = Files.createDirectory(directory.resolve("backup"));
    Disk fixture = Disk.forDirectory(Path.of("../testkit/fixtures/format-2/backup"));
    Disk backupDisk = Disk.forDirectory(backup);
    for (String name : fixture.listFiles().stream().filter(FileNames::isReserved).toList()) {
      DiskFiles.writeFile(backupDisk, name, DiskFiles.readFile(fixture, name));
    }
    List<Edit> edits = readEdits(fixture);
    List<Long> sites = edits.stream().map(Edit::site).distinct().toList();
    edits.sort(Comparator.comparingInt(edit -> -sites.indexOf(edit.site())));
    for (ArchiveSegment segment : ArchiveSegment.selectCurrent(fixture.listFiles())) {
      segment.writeEdits(backupDisk, segment.first().sequence() == 0 ? edits : List.of());
    }
    assertThat(listForwardReferences(backupDisk)).isNotEmpty();

    Manuals.restoreManual(backup, directory.resolve("restored"));

    Disk restored = Disk.forDirectory(directory.resolve("restored"));
    assertThat(listForwardReferences(restored)).isEmpty();
    assertThat(readEdits(restored)).containsExactlyInAnyOrderElementsOf(edits);
  }

  /** Returns the ids that an archived edit names before the archive has them. */
  private static List<Id> listForwardReferences(Disk disk) throws Exception {
    SiteRanges earlierEdits = new SiteRanges();
    List<Id> references = new ArrayList<>();
    for (Edit edit : readEdits(disk)) {
      new NamedIds()
          .listIds(edit).stream()
              .filter(id -> id.counter() > earlierEdits.getLastCounter(id.site()))
              .forEach(references::add);
      earlierEdits.addEdit(edit);
    }
    return references;
  }

  private static List<Edit> readEdits(Disk disk) throws Exception {
    List<Edit> edits = new ArrayList<>();
    for (ArchiveSegment segment : ArchiveSegment.selectCurrent(disk.listFiles())) {
      ArchiveFile file = segment.openBlocks(disk);
      for (int index = 0; index < file.getEditBlockCount(); index++) {
        edits.addAll(file.readBlock(disk, index));
      }
    }
    return edits;
  }

  private static int getFirstLog(Path dataDirectory) throws Exception {
    String name = listNames(dataDirectory, ".wal").getFirst();
    return Integer.parseInt(name.substring(0, name.indexOf('-')));
  }

  private static List<String> listNames(Path dataDirectory, String suffix) throws Exception {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .map(file -> Objects.toString(file.getFileName()))
          .filter(name -> name.endsWith(suffix))
          .sorted()
          .toList();
    }
  }
}
