package keel.core.ot;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.junit.jupiter.api.Test;

class EntryIntegratorTest {
  private static final int SITE_COUNT = 3;

  private final Random random = new Random(1);
  private final SiteTable sites = new SiteTable();
  private int counter = 1;

  /** The list that results from applying each reported step by its index alone. */
  private final List<Entry> replayed = new ArrayList<>();

  @Test
  void batchesOfAnySizeKeepTheOrderTheKindsAndTheReportedIndexes() {
    random.longs(SITE_COUNT, 1, Long.MAX_VALUE).forEach(site -> sites.defineSite(site, 0, 1));
    long id = PackedIds.pack(1, counter);
    Entry.Placement initial =
        Entry.Placement.createInitial(id, PackedIds.NONE, OrderKeys.getInitialKey(0));
    Node node = new Node(id, "section", id, id, new Entry[] {initial}, initial, Text.EMPTY);
    replayed.add(initial);
    List<Entry> expected = new ArrayList<>(replayed);
    EntryIntegrator integrator = new EntryIntegrator(sites, this::replayStep);
    for (int round = 0; round < 400; round++) {
      List<Entry> added = new ArrayList<>();
      for (int count = random.nextInt(round % 10 == 0 ? 300 : 6); count >= 0; count--) {
        added.add(createEntry());
      }
      Collections.shuffle(added, random);
      expected.addAll(added);
      expected.sort(new EntryOrder(sites));

      EntryKind[] kinds = integrator.insertEntries(node, added);

      assertThat(kinds).isEqualTo(added.stream().map(Entry::kind).toArray(EntryKind[]::new));
      assertMatches(node, expected);

      // Some ids are repeated, and the first is that of no entry.
      LongArrayList removedIds = LongArrayList.of(PackedIds.pack(1, ++counter));
      for (int count = random.nextInt(3 * expected.size()); count > 0; count--) {
        removedIds.add(expected.get(random.nextInt(expected.size())).id());
      }
      removedIds.removeIf((long removedId) -> removedId == id);
      List<Entry> removed =
          expected.stream().filter(each -> removedIds.contains(each.id())).toList();
      expected.removeAll(removed);

      assertThat(List.of(integrator.removeEntries(node, removedIds))).isEqualTo(removed);
      assertMatches(node, expected);
    }
  }

  private void assertMatches(Node node, List<Entry> expected) {
    assertThat(List.of(node.getEntries())).isEqualTo(expected).isEqualTo(replayed);
    for (EntryKind kind : EntryKind.values()) {
      assertThat(node.hasKind(kind))
          .as("hasKind(%s)", kind)
          .isEqualTo(expected.stream().anyMatch(entry -> entry.kind() == kind));
    }
  }

  private void replayStep(Step step) {
    if (step.isInsert()) {
      replayed.add(step.index(), step.entry());
    } else {
      assertThat(replayed.remove(step.index())).isSameAs(step.entry());
    }
  }

  private Entry createEntry() {
    long id = PackedIds.pack(1 + random.nextInt(SITE_COUNT), ++counter);
    int[] key = OrderKeys.getInitialKey(random.nextInt(4));
    return switch (random.nextInt(5)) {
      case 0 -> Entry.Placement.createTarget(id, random.nextInt(9), id, key);
      case 1 -> new Entry.Value(id, EntryKind.ATTRIBUTE, random.nextInt(9), "a" + id % 3, "");
      case 2 -> new Entry.Boundary(id, EntryKind.CHILD_BOUNDARY, key, id, id);
      case 3 -> new Entry.NextSibling(id, key);
      default -> new Entry.KeepMarker(id, id);
    };
  }
}
