package keel.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import keel.core.NodeContent;
import keel.peer.api.edit.ImportTarget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits on one disk count as unsent, however they were made and whatever file is damaged. */
@Timeout(120)
class UnsentCountTest {
  @TempDir Path directory;

  @Test
  void importIntoAStoppedPeerIsUnsentUntilAnotherPeerStoresIt() throws Exception {
    Path data = directory.resolve("laptop");
    PeerFixture.createManual(data).close();
    importChapter(data);
    importChapter(data);
    assertThat(readStoppedCount(data)).isEqualTo(2);

    try (PeerFixture laptop = PeerFixture.startPeer(data, null)) {
      PeerFixture.waitUntil("the count", () -> getCount(laptop) == 2);
      try (PeerFixture _ =
          PeerFixture.startPeer(directory.resolve("office"), laptop.getInvitation())) {
        PeerFixture.waitUntil("the confirmation", () -> getCount(laptop) == 0);
      }
    }
    assertThat(readStoppedCount(data)).isZero();
  }

  @Test
  void restoredBackupCountsOnlyTheUnconfirmedImport() throws Exception {
    Path data = directory.resolve("laptop");
    PeerFixture.createManual(data).close();
    importChapter(data);
    try (PeerFixture laptop = PeerFixture.startPeer(data, null);
        PeerFixture _ =
            PeerFixture.startPeer(directory.resolve("office"), laptop.getInvitation())) {
      PeerFixture.waitUntil("the confirmation", () -> getCount(laptop) == 0);
    }
    importChapter(data);
    Path restored = directory.resolve("restored");
    Manuals.copyManual(data, directory.resolve("backup"));
    Manuals.copyManual(directory.resolve("backup"), restored);

    assertThat(readStoppedCount(restored)).isOne();
  }

  @Test
  void editsStayUnsentAfterABackupIsCopiedOverTheDirectory() throws Exception {
    Path data = directory.resolve("laptop");
    Path backup = directory.resolve("backup");
    PeerFixture.createManual(data).close();
    Manuals.copyManual(data, backup);
    try (PeerFixture laptop = PeerFixture.startPeer(data, null)) {
      laptop.insertNode("root", "{'type':'para','text':'Open the valve.'}");
    }
    for (String name : List.of("manifest", "peers")) {
      Files.copy(backup.resolve(name), data.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }

    try (PeerFixture laptop = PeerFixture.startPeer(data, null)) {
      assertThat(getCount(laptop)).isOne();
    }
    assertThat(readStoppedCount(data)).isOne();
    try (PeerFixture laptop = PeerFixture.startPeer(data, null);
        PeerFixture _ =
            PeerFixture.startPeer(directory.resolve("office"), laptop.getInvitation())) {
      PeerFixture.waitUntil("the confirmation", () -> getCount(laptop) == 0);
    }
    assertThat(readStoppedCount(data)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"peers", ".edits"})
  void damagedFileNeitherEndsTheStartNorHidesAnEdit(String suffix) throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      peer.insertNode("root", "{'type':'para','text':'" + "Open the valve. ".repeat(2000) + "'}");
    }
    try (Stream<Path> files = Files.list(directory)) {
      Path file =
          files.filter(path -> path.toString().endsWith(suffix)).sorted().toList().getLast();
      byte[] bytes = Files.readAllBytes(file);
      bytes[30] ^= 1;
      Files.write(file, bytes);
    }

    assertThat(readStoppedCount(directory)).isOne();
    if (suffix.equals(".edits")) {
      assertThatThrownBy(() -> PeerFixture.startPeer(directory, null).peer.awaitTermination())
          .isInstanceOf(RepairNeededException.class);
    }
    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(getCount(peer)).isOne();
    }
    assertThat(readStoppedCount(directory)).isOne();
  }

  private static void importChapter(Path data) {
    Manuals.importSubtrees(
        data,
        "ada",
        new ImportTarget("root", null),
        Collections.nCopies(300, NodeContent.of("para", "", "Open the valve.")));
  }

  private static int getCount(PeerFixture peer) throws Exception {
    return peer.getStatus().required("unsentEditCount").asInt();
  }

  private static int readStoppedCount(Path data) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Manuals.writeStatus(data, output);
    return PeerFixture.parseJson(output.toString(UTF_8)).required("unsentEditCount").asInt();
  }
}
