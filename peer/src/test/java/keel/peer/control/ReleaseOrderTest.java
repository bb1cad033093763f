package keel.peer.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import keel.core.FixedVersion;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Release;
import keel.peer.people.People;
import org.junit.jupiter.api.Test;

class ReleaseOrderTest {
  @Test
  void eachReleaseFollowsThoseThatItsComputerHeldWhateverItsClock() {
    SplittableRandom random = new SplittableRandom(1);
    InMemorySite site = new InMemorySite(1, random, new People(new UUID(0, 1)));
    site.applyEdit(
        List.of(new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", ""))));
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "Revision " + index).toList();
    for (String name : names) {
      long timeMillis = 1L + random.nextInt(10);
      List<Operation> operations =
          new ArrayList<>(
              new ReleaseOrder(site.document.createSnapshot()).planRelease(name, timeMillis));
      operations.add(
          new Operation.IssueRelease(
              name,
              timeMillis,
              FixedVersion.copyOf(site.document.getVersion()),
              "0f".repeat(32),
              0,
              new byte[1],
              Set.of()));
      site.applyEdit(operations);
    }

    assertThat(new ReleaseOrder(site.document.createSnapshot()).listReleases())
        .map(Release::name)
        .isEqualTo(names);
  }
}
