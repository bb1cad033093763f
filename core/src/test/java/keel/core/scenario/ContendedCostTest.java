package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BlobReferences;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.history.ChangeReader;
import keel.core.history.ReadMark;
import keel.core.scenario.ContendedHistory.Shape;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** How the work of reading a contended paragraph grows with 4 times its authors or edits. */
class ContendedCostTest {
  /** Linear work, with a logarithm and the variation between two random histories. */
  private static final int LINEAR_RATIO = 7;

  /** The rest is linear, but a merge tests for each head and change whether it has seen that. */
  private static final int HEAD_RATIO = 11;

  /** Each joined node shows the text of those that are joined to it, so a chain is quadratic. */
  private static final int MEMBER_RATIO = 12;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Read implements IntFunction<Runnable> {
    TEXT_OF_MANY_HEADS(16, HEAD_RATIO, size -> editOffline(Shape.TOKENS, size, 20), Read::readText),
    MARKS_OF_MANY_HEADS(
        16, HEAD_RATIO, size -> editOffline(Shape.MARKED_TOKENS, size, 40), Read::readText),
    LINES_OF_MANY_HEADS(
        16, HEAD_RATIO, size -> editOffline(Shape.LOG_LINES, size, 4), Read::readText),
    EQUAL_REMOVALS_OF_MANY_HEADS(
        8,
        HEAD_RATIO,
        size -> new ContendedHistory(Shape.TOKENS, size, 1).addEqualRemovals(),
        Read::readText),
    LINES_OF_LONG_BRANCHES(
        30, LINEAR_RATIO, size -> editOffline(Shape.LOG_LINES, 4, size), Read::readText),
    MEMORY_AREA_AFTER_JOINS(
        40,
        MEMBER_RATIO,
        Read::splitAndJoin,
        (_, snapshot) -> snapshot.listMemoryRoots().forEach(snapshot::getNode)),
    CONFLICTS_AFTER_JOINS(
        40, MEMBER_RATIO, Read::splitAndJoin, (_, snapshot) -> snapshot.listConflicts()),
    CONFLICT_UPDATE_AFTER_JOINS(40, MEMBER_RATIO, Read::splitAndJoin, Read::updateConflicts),
    UNREAD_CHANGES_AFTER_JOINS(40, LINEAR_RATIO, Read::splitAndJoin, Read::readUnreadChanges),
    SIDES_OF_A_LONG_HISTORY(
        8,
        LINEAR_RATIO,
        Read::editMarkedText,
        (hub, snapshot) -> snapshot.listConflicts().forEach(hub::readSides));

    final int size;
    final int maxRatio;
    private final IntFunction<ContendedHistory> factory;
    private final BiConsumer<Peer, DocumentSnapshot> action;

    Read(
        int size,
        int maxRatio,
        IntFunction<ContendedHistory> factory,
        BiConsumer<Peer, DocumentSnapshot> action) {
      this.size = size;
      this.maxRatio = maxRatio;
      this.factory = factory;
      this.action = action;
    }

    @Override
    public Runnable apply(int scaledSize) {
      Peer hub = factory.apply(scaledSize).hub;
      hub.restart();
      DocumentSnapshot snapshot = hub.document.createSnapshot();
      return () -> action.accept(hub, snapshot);
    }

    private static ContendedHistory editOffline(Shape shape, int authorCount, int actionCount) {
      return new ContendedHistory(shape, authorCount, 1).addConcurrentRounds(1, actionCount);
    }

    private static ContendedHistory splitAndJoin(int actionCount) {
      return new ContendedHistory(Shape.SPLITS_AND_JOINS, 2, 1)
          .addSequentialRounds(4, actionCount / 2);
    }

    private static void readUnreadChanges(Peer hub, DocumentSnapshot snapshot) {
      List<Id> nodes = snapshot.getAllChildren(hub.getId("S"));
      ChangeHistory history =
          snapshot.readChangeHistory(nodes, (_, consumer) -> hub.log.forEach(consumer), false);
      Peer reader = new Peer(Map.of(), 99);
      reader.receiveEdits(hub.log.subList(0, 1));
      ReadMark mark = reader.document.createSnapshot().createReadMark();
      nodes.forEach(
          node -> history.listUnreadChanges(node, mark, new ChangeReader("reader", Set.of())));
    }

    private static ContendedHistory editMarkedText(int roundCount) {
      ContendedHistory history = new ContendedHistory(Shape.TOKENS, 4, 1);
      history.hub.addMark("p", "drain", "bold");
      return history.addConcurrentRounds(roundCount, 6);
    }

    private static void updateConflicts(Peer hub, DocumentSnapshot snapshot) {
      Peer reader = new Peer(Map.of(), 99);
      reader.receiveEdits(hub.log.subList(0, 1));
      reader.document.createSnapshot().listConflicts();
      reader.receiveEdits(hub.log);
      assertThat(reader.document.createSnapshot().listConflicts())
          .isEqualTo(snapshot.listConflicts());
    }

    private static void readText(Peer hub, DocumentSnapshot snapshot) {
      snapshot.getNode(hub.getId("p"));
    }
  }

  /** Lists the changes of the last {@code itemCount} edits of one long history. */
  enum EditPage implements IntFunction<Runnable> {
    LAST_EDITS;

    @Override
    public Runnable apply(int itemCount) {
      Peer hub = new ContendedHistory(Shape.VALUE, 2, 1).addSequentialRounds(100, 10).hub;
      Id node = hub.getId("p");
      DocumentSnapshot snapshot = hub.document.createSnapshot();
      return () -> {
        ChangeHistory history =
            snapshot.readChangeHistory(
                List.of(node), (_, consumer) -> hub.log.forEach(consumer), false);
        for (Edit edit : hub.log.reversed().subList(0, itemCount)) {
          assertThat(history.listChanges(node, edit, edit)).hasSize(1);
        }
      };
    }
  }

  @Test
  void pageOfEditsReplaysTheirCommonHistoryOnce() throws ClassNotFoundException {
    long smallCount = WorkCounter.measureWork(EditPage.LAST_EDITS, 4).callCount();
    long largeCount = WorkCounter.measureWork(EditPage.LAST_EDITS, 16).callCount();

    assertThat(largeCount).isLessThan(smallCount * 5 / 2);
  }

  /**
   * Saves a text that has the sides of {@code authorCount} merges, after one more edit, and scans
   * it for pictures.
   */
  enum RecordSave implements IntFunction<Runnable> {
    AFTER_A_COMPOSITION;

    @Override
    public Runnable apply(int authorCount) {
      Peer hub = new ContendedHistory(Shape.VALUE, authorCount, 1).addConcurrentRounds(2, 1).hub;
      Peer reader = new Peer(Map.of(), 999);
      reader.document.merge(Composer.composeEdits(hub.log));
      hub.setAttribute("p", "status", "draft");
      EncodedComposition next = Composer.composeEdits(List.of(hub.log.getLast()));
      return () -> {
        reader.document.merge(next);
        assertThat(BlobReferences.findHashes(reader.document.createSnapshot())).isEmpty();
      };
    }
  }

  @Test
  void compositionReadsNoSideThatItLeavesUnchanged() throws ClassNotFoundException {
    long smallCount = WorkCounter.measureWork(RecordSave.AFTER_A_COMPOSITION, 33).callCount();
    long largeCount = WorkCounter.measureWork(RecordSave.AFTER_A_COMPOSITION, 132).callCount();

    assertThat(largeCount).isLessThan(4 * smallCount);
  }

  @ParameterizedTest
  @EnumSource
  void workIsBounded(Read read) throws ClassNotFoundException {
    WorkCounter.measureWork(read, read.size); // Loads the classes.
    WorkCounter.Work small = WorkCounter.measureWork(read, read.size);
    WorkCounter.Work large = WorkCounter.measureWork(read, 4 * read.size);

    assertThat(small.callCount()).isPositive();
    assertThat(large.callCount()).isLessThan(read.maxRatio * small.callCount());
    assertThat(large.allocatedBytes()).isLessThan(read.maxRatio * small.allocatedBytes());
  }
}
