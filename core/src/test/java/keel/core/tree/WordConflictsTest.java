package keel.core.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.state.Entry;
import keel.core.state.EntryOrder;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.WordChanges;
import org.junit.jupiter.api.Test;

/** The searches that read few word changes agree with a scan of all of them. */
class WordConflictsTest {
  private static final int LENGTH = 400;

  private final SiteTable sites = new SiteTable();
  private final EntryOrder order = new EntryOrder(sites);
  private int nextCounter = 1;

  WordConflictsTest() {
    sites.defineSite(7, 1, 1);
  }

  @Test
  void searchNearChangeFindsItsWholeCollision() {
    int collisionCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      TextSlice slice = createSlice(new Random(seed));
      WordChanges changes = slice.family().wordChanges;
      List<WordConflicts.Collision> all = WordConflicts.findCollisions(slice, sites);
      collisionCount += all.size();
      for (int index = 0; index < changes.size(); index++) {
        Entry.WordChange change = changes.get(index);
        assertThat(WordConflicts.findCollisionsNear(slice, index, index, sites))
            .as("seed %d, index %d", seed, index)
            .isSubsetOf(all)
            .containsAll(all.stream().filter(found -> found.changes().contains(change)).toList());
      }
    }
    assertThat(collisionCount).isGreaterThan(500);
  }

  @Test
  void wordChangesBehaveAsSortedList() {
    Random random = new Random(1);
    List<WordChanges> versions = new ArrayList<>(List.of(WordChanges.EMPTY));
    List<List<Entry.WordChange>> expectedVersions = new ArrayList<>(List.of(List.of()));
    for (int count = 0; count < 1000; count++) {
      // Sometimes an old version is changed again, as after a rollback.
      int base = Math.max(0, count - (random.nextInt(20) == 0 ? 3 : 0));
      WordChanges changes = versions.get(base);
      List<Entry.WordChange> expected = new ArrayList<>(expectedVersions.get(base));
      if (expected.isEmpty() || random.nextInt(5) < 3) {
        Entry.WordChange change = createChange(random);
        changes = changes.insert(~changes.search(change, order), change);
        expected.add(change);
        expected.sort(order);
      } else {
        long id = expected.remove(random.nextInt(expected.size())).id();
        changes = changes.remove(changes.findIndex(id, order));
        assertThat(changes.findIndex(id, order)).isEqualTo(-1);
      }
      assertThat(changes.listAddedSince(WordChanges.EMPTY, order)).isEqualTo(expected);
      int earlier = random.nextInt(versions.size());
      List<Entry.WordChange> added = new ArrayList<>(expected);
      added.removeAll(expectedVersions.get(earlier));
      assertThat(changes.listAddedSince(versions.get(earlier), order)).isEqualTo(added);
      int[] key = OrderKeys.getInitialKey(random.nextInt(LENGTH));
      int from = random.nextInt(expected.size() + 1);
      int index = from;
      while (index < expected.size()
          && OrderKeys.compare(expected.get(index).last(), key, sites) <= 0) {
        index++;
      }
      assertThat(changes.findEndingAfter(key, from, sites)).isEqualTo(index);
      versions.add(changes);
      expectedVersions.add(expected);
    }
    assertThat(versions.getLast().size()).isGreaterThan(100);
  }

  /** Returns a text with short or very long words, removed characters, and maybe boundaries. */
  private TextSlice createSlice(Random random) {
    int meanWordLength = random.nextBoolean() ? 5 : 60;
    StringBuilder characters = new StringBuilder();
    while (characters.length() < LENGTH) {
      characters.append(random.nextInt(meanWordLength) == 0 ? ' ' : 'a');
    }
    Text text = Text.createInitial(characters.toString());
    for (int count = random.nextInt(20); count > 0; count--) {
      text = text.replace(random.nextInt(text.length() - 8), random.nextInt(8), null, "");
    }
    Entry.Placement placement =
        Entry.Placement.createInitial(1, PackedIds.NONE, OrderKeys.getInitialKey(0));
    Node family = new Node(1, "para", 1, 1, new Entry[] {placement}, placement, text);
    for (int count = random.nextInt(80); count > 0; count--) {
      Entry.WordChange change = createChange(random);
      family.wordChanges =
          family.wordChanges.insert(~family.wordChanges.search(change, order), change);
    }
    KeyRange range =
        new KeyRange(
            random.nextBoolean() ? null : createBound(random.nextInt(LENGTH / 3)),
            random.nextBoolean() ? null : createBound(LENGTH - random.nextInt(LENGTH / 3)));
    return new TextSlice(family, range, range.getStart(text, sites), range.getEnd(text, sites));
  }

  private Entry.WordChange createChange(Random random) {
    int first = random.nextInt(LENGTH);
    int last = first + random.nextInt(random.nextInt(30) == 0 ? 80 : 4);
    return new Entry.WordChange(
        PackedIds.pack(1, nextCounter++),
        OrderKeys.getInitialKey(first),
        OrderKeys.getInitialKey(last),
        "b");
  }

  private static int[] createBound(int index) {
    return OrderKeys.getBoundAfter(OrderKeys.getInitialKey(index));
  }
}
