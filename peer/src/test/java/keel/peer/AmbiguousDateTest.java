package keel.peer;

import static keel.peer.StorageFaultTest.awaitOn;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keel.core.Operation;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The API reports a date about which the clocks of the edits disagree. */
class AmbiguousDateTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"-1,true", "1,false"})
  void sectionComparisonAndExportReportAnAmbiguousDate(int offsetDays, boolean expectedAmbiguity)
      throws Exception {
    PeerFixture.createManual(directory).close();
    Instant time = Instant.now();
    saveLabel("first", time.plusMillis(1));
    saveLabel("second", time.plus(Duration.ofDays(offsetDays)));

    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      for (String path :
          List.of("/sections/root?asOf=", "/sections/root?sinceTime=", "/comparison?sinceTime=")) {
        assertThat(peer.sendGet(path + time).getJson().path("isDateAmbiguous").asBoolean())
            .as(path)
            .isEqualTo(expectedAmbiguity);
      }
      for (String format : List.of("html", "xml")) {
        String export = peer.sendGet("/export?format=" + format + "&asOf=" + time).body();
        assertThat(export.contains("clocks disagree")).as(export).isEqualTo(expectedAmbiguity);
      }
    }
  }

  private void saveLabel(String label, Instant time) throws Exception {
    try (ExecutorService owner = Executors.newSingleThreadExecutor()) {
      Replica replica =
          new DataDirectory(Disk.forDirectory(directory))
              .open(
                  new StorageEnvironment(
                      owner, owner, owner, InstantSource.fixed(time), new SplittableRandom()));
      Operation relabel = new Operation.Relabel(replica.getDocument().getRootId(), label);
      awaitOn(owner, () -> replica.submitEdit("ada", List.of(relabel), null));
      awaitOn(owner, replica::close);
    }
  }
}
