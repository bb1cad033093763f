package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.document.DocumentSnapshot;
import keel.core.scenario.ContendedHistory.Shape;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The record of a paragraph in which many authors have stored nearly the same merge. */
class ContendedRecordTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void recordIsLinearInItsAuthors() {
    assertThat(measureRecords(48)).isLessThan(8 * measureRecords(12));
  }

  @Test
  void snapshotSharesTheEntriesOfALargeRecord() {
    Peer hub = new ContendedHistory(Shape.MARKED_TOKENS, 24, 1).addConcurrentRounds(2, 5).hub;
    Id id = hub.getId("p");
    DocumentSnapshot snapshot = hub.document.createSnapshot();
    assertThat(snapshot.lookUp(id).getEntries()).isSameAs(hub.document.lookUp(id).getEntries());

    hub.restart();
    assertThat(hub.document.getNode(id)).isEqualTo(snapshot.getNode(id));
    assertThat(hub.document.listConflicts()).isEqualTo(snapshot.listConflicts());
    DocumentSnapshot stored = hub.document.createSnapshot();
    hub.spliceText("p", 0, 0, "New. ");
    assertThat(hub.document.createSnapshot().getNode(id).text())
        .isEqualTo("New. " + stored.getNode(id).text());
  }

  private static int measureRecords(int authorCount) {
    Peer hub = new ContendedHistory(Shape.TOKENS, authorCount, 1).addConcurrentRounds(2, 5).hub;
    List<NodeRecord> records = new ArrayList<>();
    hub.document.createSnapshot().encodeChangedRecords().forEachRemaining(records::add);
    return records.stream().mapToInt(record -> record.bytes().length).sum();
  }
}
