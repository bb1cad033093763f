package keel.peer.api.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.WorkScope;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import org.junit.jupiter.api.Test;

/** A revert derives one version of a node whose history has a merge in each round. */
class RecoveryPagesTest {
  private final List<Edit> edits = new ArrayList<>();
  private final Document first = Document.open(EmptyNodeStore.INSTANCE, 1, new Random(1));
  private final Document second = Document.open(EmptyNodeStore.INSTANCE, 2, new Random(2));
  private final Id node;

  RecoveryPagesTest() {
    NodeContent content = NodeContent.of("para", "", "Set 10 Nm.");
    second.integrate(
        List.of(commitEdit(first, new Operation.Insert(null, Position.LAST, content))));
    node = first.getRootId();
    for (int value = 11; value < 50; value++) {
      Edit own = commitEdit(first, new Operation.Splice(node, 4, 2, "" + value, null));
      Edit other = commitEdit(second, new Operation.Splice(node, 4, 2, "" + (value + 50), null));
      first.integrate(List.of(other));
      second.integrate(List.of(own));
    }
  }

  @Test
  void versionsFromAnyIndexAreThoseOfTheWholeHistory() {
    List<String> all = describeVersions(0);
    assertThat(all).hasSameSizeAs(edits);
    for (int index = 1; index <= edits.size(); index += 3) {
      assertThat(describeVersions(index)).isEqualTo(all.subList(index, all.size()));
    }
  }

  @Test
  void lastVersionNeedsFewMerges() {
    assertThat(measureMergeWork(edits.size() - 1)).isPositive().isLessThan(measureMergeWork(0) / 5);
  }

  private long measureMergeWork(int firstIndex) {
    return WorkScope.callUnlimited(
        () -> {
          assertThat(describeVersions(firstIndex)).isNotEmpty();
          return WorkScope.getMergeWork();
        });
  }

  private List<String> describeVersions(int firstIndex) {
    List<String> versions = new ArrayList<>();
    new RecoveryPages(first.createSnapshot(), null, null)
        .replayVersions(
            node,
            edits,
            firstIndex,
            version -> versions.add(version.edit() + version.text() + version.changes()));
    return versions;
  }

  private Edit commitEdit(Document document, Operation operation) {
    PendingEdit pending = document.prepareEdit("a", List.of(operation), 60_000L * edits.size() + 1);
    pending.commit();
    edits.add(pending.getEdit());
    return pending.getEdit();
  }
}
