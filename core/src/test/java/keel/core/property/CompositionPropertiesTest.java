package keel.core.property;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.EditDecoder;
import keel.core.codec.EncodedComposition;
import keel.core.composition.CharacterRange;
import keel.core.composition.NodeDelta;
import keel.core.composition.StepComposer;
import keel.core.document.BulkEdit;
import keel.core.document.BulkMerge;
import keel.core.document.Document;
import keel.core.state.SiteTable;
import org.junit.jupiter.api.Test;

class CompositionPropertiesTest {
  /** Small enough to give most compositions several blocks, and some a block for each node. */
  private static final int MAX_BLOCK_SIZE = 8;

  /** {@link Replica#receiveComposition} compares each merge with the pairwise reference. */
  @Test
  void compositionEqualsItsEditsOnAReceiverThatHoldsAnyPartOfThem() {
    int[] partlyHeldCount = {0};
    RandomHistory.forEachSeed(
        150,
        history -> {
          for (int round = 0; round < 6; round++) {
            history.runSteps(25);
            Collections.shuffle(history.replicas, history.random);
            Replica receiver = history.replicas.get(0);
            Replica source = history.replicas.get(1);
            List<Replica.Message> missing = receiver.listMissing(source);
            List<Edit> edits = selectBacklog(receiver, source, history.random);
            receiver.receiveComposition(composeInParts(edits, history.random), missing);
            assertEqualsDelivery(receiver.document, listEdits(receiver.log));
            partlyHeldCount[0] += !missing.isEmpty() && missing.size() < edits.size() ? 1 : 0;
          }
        });
    assertThat(partlyHeldCount[0]).isGreaterThan(500);
  }

  @Test
  void bulkMergeKeepsTheEditsThatArriveMeanwhile() {
    RandomHistory.forEachSeed(
        150,
        history -> {
          history.runSteps(80);
          Replica receiver = history.replicas.get(0);
          Replica source = history.replicas.get(1);
          EncodedComposition composition =
              composeInParts(selectBacklog(receiver, source, history.random), history.random);
          BulkMerge merge = receiver.document.startBulkMerge(composition);
          CompletableFuture<Void> work = CompletableFuture.runAsync(merge::mergeBlocks);
          history.editRandomly(receiver);
          receiver.receiveMessages(receiver.listMissing(history.replicas.get(2)));
          history.editRandomly(receiver);
          work.join();
          if (history.random.nextBoolean() && merge.addRecentEdits(1)) {
            history.editRandomly(receiver);
            merge.mergeBlocks();
          }
          assertEqualsDelivery(receiver.document, listEdits(receiver.log));

          merge.commit();

          List<Edit> edits = listEdits(receiver.log);
          edits.addAll(listEdits(receiver.listMissing(source)));
          assertEqualsDelivery(receiver.document, edits);
          assertEqualsDelivery(
              Document.open(receiver.finishCheckpoints(), 0, history.random), edits);
        });
  }

  /** The backlogs of two sources may overlap, and the receiver may hold any part of them. */
  @Test
  void compositionsThatAreMergedTogetherEqualTheirEdits() {
    RandomHistory.forEachSeed(
        80,
        history -> {
          history.runSteps(120);
          Replica receiver = history.replicas.getFirst();
          Set<Replica.Message> messages = new LinkedHashSet<>(receiver.log);
          List<EncodedComposition> compositions = new ArrayList<>();
          for (Replica source : history.replicas.subList(1, 3)) {
            messages.addAll(source.log);
            List<Edit> backlog = selectBacklog(receiver, source, history.random);
            for (int start = 0, end; start < backlog.size(); start = end) {
              end = Math.min(backlog.size(), start + history.random.nextInt(1, 12));
              compositions.add(composeInParts(backlog.subList(start, end), history.random));
            }
          }

          mergeTogether(receiver.document, compositions);

          assertEqualsDelivery(receiver.document, listEdits(List.copyOf(messages)));
        });
  }

  /**
   * A relay trims bundles that it mostly holds. A receiver that holds the relay's earlier edits,
   * and any others, must get the same state from the results, also if they are trimmed or composed
   * again.
   */
  @Test
  void trimmedCompositionsEqualTheirEdits() {
    int[] trimmedCount = {0};
    RandomHistory.forEachSeed(
        80,
        history -> {
          history.runSteps(150);
          Collections.shuffle(history.replicas, history.random);
          List<Edit> held = listEdits(history.replicas.getFirst().log);
          List<Edit> source = listEdits(history.replicas.get(1).log);
          List<EncodedComposition> compositions = new ArrayList<>();
          for (int end = 0; end < source.size(); ) {
            int start = Math.max(0, end - history.random.nextInt(3));
            end = Math.min(source.size(), end + history.random.nextInt(1, 60));
            compositions.add(composeInParts(source.subList(start, end), history.random));
          }
          for (int hop = 0; hop < 3; hop++) {
            Document relay = integrateEdits(held);
            List<EncodedComposition> trimmed = mergeTrimming(relay, compositions, history.random);
            trimmedCount[0] += (int) trimmed.stream().filter(not(compositions::contains)).count();
            assertEqualsDelivery(relay, Stream.concat(held.stream(), source.stream()).toList());

            compositions = history.random.nextBoolean() ? trimmed : composeAdjacent(trimmed);
            List<Replica.Message> log = history.replicas.get(1 + history.random.nextInt(2)).log;
            held.addAll(listEdits(log.subList(0, history.random.nextInt(log.size() + 1))));
          }
        });
    assertThat(trimmedCount[0]).isGreaterThan(80);
  }

  /** Both authors replace one label, so the trimmed composition does not remove that. */
  @Test
  void trimmedCompositionIsRefusedWithoutAnEditThatItsRelayHeld() {
    RandomHistory history = new RandomHistory(1, false);
    Replica author = history.replicas.get(0);
    Replica relay = history.replicas.get(1);
    Document receiver = history.replicas.get(2).document;
    Id node = author.document.getChildren(author.document.getRootId()).getFirst();
    author.commitEdit(List.of(new Operation.Relabel(node, "Pump")), 0);
    history.synchronizeAll();
    Edit concurrent = relay.commitEdit(List.of(new Operation.Relabel(node, "Valve")), 0).edit();
    author.commitEdit(List.of(new Operation.Relabel(node, "Filter")), 0);
    List<EncodedComposition> trimmed =
        mergeTrimming(
            relay.document, List.of(Composer.composeEdits(listEdits(author.log))), history.random);
    EncodedComposition recomposed = composeAdjacent(trimmed).getFirst();

    assertThatThrownBy(() -> receiver.merge(recomposed))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("which this peer lacks");

    receiver.integrate(List.of(concurrent));
    receiver.merge(recomposed);
    assertThat(Dumps.describeDocument(receiver)).isEqualTo(Dumps.describeDocument(relay.document));
  }

  /** Each composition is logged and forwarded alone, so it must be valid without later ones. */
  @Test
  void compositionThatDependsOnALaterOneIsRefused() {
    RandomHistory history = new RandomHistory(1, false);
    Replica inserter = history.replicas.get(0);
    Replica editor = history.replicas.get(1);
    history.editRandomly(inserter);
    history.synchronizeAll();
    Id root = inserter.document.getRootId();
    Edit insert =
        inserter
            .commitEdit(
                List.of(new Operation.Insert(root, Position.FIRST, NodeContent.of("para", "", ""))),
                0)
            .edit();
    editor.receiveMessages(editor.listMissing(inserter));
    Id node = editor.document.getChildren(root).getFirst();
    Edit relabel = editor.commitEdit(List.of(new Operation.Relabel(node, "Pump")), 0).edit();
    Document receiver = history.replicas.get(2).document;
    List<Object> before = Dumps.describeDocument(receiver);

    assertThatThrownBy(
            () ->
                mergeTogether(
                    receiver,
                    Stream.of(relabel, insert)
                        .map(edit -> Composer.composeEdits(List.of(edit)))
                        .toList()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("which this peer lacks");
    assertThat(Dumps.describeDocument(receiver)).isEqualTo(before);
  }

  @Test
  void bulkEditIsConcurrentWithTheEditsThatAreMadeMeanwhile() {
    RandomHistory.forEachSeed(
        60,
        history -> {
          history.runSteps(30);
          Replica author = history.replicas.getFirst();
          Operation insert =
              new Operation.Insert(
                  author.document.getRootId(), Position.LAST, history.operations.createContent(2));
          BulkEdit bulk = author.document.startBulkEdit(1);
          history.editRandomly(author);
          bulk.build("author", List.of(insert));
          history.editRandomly(author);

          bulk.commit();

          List<Edit> edits = listEdits(author.log);
          edits.add(bulk.getEdit());
          assertEqualsDelivery(author.document, edits);
        });
  }

  @Test
  void bulkInsertThatIsCommittedInPartsEqualsItsDelivery() {
    RandomHistory.forEachSeed(
        6,
        history -> {
          history.runSteps(60);
          history.synchronizeAll();
          Replica author = history.replicas.getFirst();
          Id parent =
              Dumps.listAllNodes(author.document).stream()
                  .filter(node -> node.state() == NodeState.RETAINED)
                  .map(NodeView::id)
                  .findFirst()
                  .orElse(author.document.getRootId());
          NodeContent section = createSection(700, NodeContent.of("para", "", "Close it."));
          BulkEdit bulk = author.document.startBulkEdit(1);
          bulk.build(
              "author",
              List.of(new Operation.Insert(parent, Position.FIRST, createSection(3, section))));
          bulk.commit();
          List<Edit> edits = listEdits(author.log);
          edits.add(bulk.getEdit());
          assertEqualsDelivery(author.document, edits);
        });
  }

  @Test
  void joinerReadsTheVisibleManualAndMergesWithoutTheMemoryArea() {
    int[] pendingCount = {0};
    RandomHistory.forEachSeed(
        360,
        history -> {
          history.runSteps(80);
          Replica source = history.replicas.get(0);
          Document joiner =
              Document.open(new LiveTierStore(source.finishCheckpoints()), 0, history.random);
          for (Replica.Message message : source.listMissing(history.replicas.get(1))) {
            try {
              joiner.integrate(List.of(message.edit()));
            } catch (ArchiveUnavailableException e) {
              break; // The edit may reveal a node that is not fetched.
            }
            source.receiveMessages(List.of(message));
          }

          List<NodeView> visible = Dumps.exportSubtree(joiner, joiner.getRootId());
          assertThat(visible).isEqualTo(Dumps.exportSubtree(source.document, joiner.getRootId()));
          assertThat(joiner.listConflicts()).isSubsetOf(source.document.listConflicts());
          for (NodeView node : visible) {
            assertThat(joiner.getContentChildren(node.id()))
                .isSubsetOf(source.document.getContentChildren(node.id()));
          }
          assertThatThrownBy(joiner::listMemoryRoots)
              .isInstanceOf(ArchiveUnavailableException.class);
          pendingCount[0] += joiner.hasPendingSteps() ? 1 : 0;
        });
    assertThat(pendingCount[0]).isGreaterThan(30);
  }

  @Test
  void joinerWaitsForTheMemoryAreaBeforeItRemovesTheLastDeleteMarker() {
    RandomHistory history = new RandomHistory(0, false);
    Replica first = history.replicas.get(0);
    Replica second = history.replicas.get(1);
    Id node = first.document.getChildren(first.document.getRootId()).getFirst();
    List<Operation> delete = List.of(new Operation.Delete(node));
    Id firstDelete = first.commitEdit(delete, 0).edit().getId();
    history.synchronizeAll();
    Id secondDelete = second.commitEdit(delete, 0).edit().getId();
    history.synchronizeAll();
    first.commitEdit(List.of(new Operation.Undo(firstDelete)), 0);
    Edit undo = second.commitEdit(List.of(new Operation.Undo(secondDelete)), 0).edit();
    Document joiner =
        Document.open(new LiveTierStore(first.finishCheckpoints()), 0, history.random);

    assertThatThrownBy(() -> joiner.integrate(List.of(undo)))
        .isInstanceOf(ArchiveUnavailableException.class);

    history.synchronizeAll();
    assertThat(first.document.getChildren(first.document.getRootId())).contains(node);
  }

  @Test
  void textWithAOneWayJoinLinkIsReadableAndConverges() {
    RandomHistory history = new RandomHistory(366, true);
    history.runSteps(80);
    Replica replica = history.replicas.getFirst();

    assertEqualsDelivery(replica.document, listEdits(replica.log));
    history.synchronizeAll();
    assertEqualsDelivery(replica.document, listEdits(history.replicas.getLast().log));
  }

  /** The receiver misses enough steps for several blocks, and has concurrent edits. */
  @Test
  void stateThatItsReceiverDividesEqualsItsEdits() {
    RandomHistory.forEachSeed(
        4,
        history -> {
          history.runSteps(60);
          Replica receiver = history.replicas.removeFirst();
          history.runSteps(900);
          Replica source = history.replicas.getFirst();
          for (int count = 0; count < 20; count++) {
            history.editRandomly(receiver);
          }
          List<Edit> edits = listEdits(receiver.log);
          edits.addAll(listEdits(receiver.listMissing(source)));

          receiver.document.mergeState(source.document.createSnapshot());

          assertEqualsDelivery(receiver.document, edits);
        });
  }

  @Test
  void stateWithoutTheMemoryAreaIsNotComposed() {
    RandomHistory history = new RandomHistory(0, false);
    Document joiner =
        Document.open(
            new LiveTierStore(history.replicas.getFirst().finishCheckpoints()), 0, history.random);

    assertThat(joiner.isComplete()).isFalse();
    assertThatThrownBy(joiner.createSnapshot()::composeState)
        .isInstanceOf(ArchiveUnavailableException.class);
  }

  @Test
  void keystrokesComposeToOneRunWithoutTheirCorrections() {
    Random random = new Random(1);
    Replica author = new Replica(new SiteTable(), random);
    author.commitEdit(
        List.of(new Operation.Insert(null, Position.LAST, NodeContent.of("para", "", ""))), 1);
    Id node = author.document.getRootId();
    String typed = "Close the valvx";
    for (int offset = 0; offset < typed.length(); offset++) {
      author.commitEdit(
          List.of(new Operation.Splice(node, offset, 0, typed.substring(offset, offset + 1), null)),
          1);
    }
    author.commitEdit(List.of(new Operation.Splice(node, typed.length() - 1, 1, "", null)), 1);
    StepComposer composer = new StepComposer();
    SiteTable sites = new SiteTable();

    listEdits(author.log).forEach(edit -> EditDecoder.inspect(edit, sites, composer));

    NodeDelta delta = composer.listNetSteps().getFirst();
    assertThat(delta.insertedText)
        .extracting(CharacterRange::characters)
        .containsExactly("Close the valv");
    assertThat(delta.removedText).isEmpty();
    assertThat(delta.removedEntries.toLongArray()).isEmpty();
  }

  @Test
  void compositionWithAMissingPredecessorIsRefused() {
    RandomHistory history = new RandomHistory(1, false);
    Replica author = history.replicas.getFirst();
    history.editRandomly(author);
    EncodedComposition second = Composer.composeEdits(List.of(history.editRandomly(author).edit()));

    assertThatThrownBy(() -> history.replicas.getLast().document.merge(second))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("which this peer lacks");
  }

  @Test
  void damagedCompositionIsMergedWholeOrChangesNothing() {
    int[] refusalCount = {0};
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(30);
          Replica receiver = history.replicas.get(0);
          List<byte[]> columns =
              Composer.composeEdits(
                      selectBacklog(receiver, history.replicas.get(1), history.random))
                  .getColumns();
          byte[] column = columns.get(history.random.nextInt(columns.size()));
          if (column.length > 0) {
            column[history.random.nextInt(column.length)] ^=
                (byte) (1 << history.random.nextInt(8));
          }
          List<Object> before = Dumps.describeDocument(receiver.document);
          try {
            receiver.document.merge(new EncodedComposition(columns));
          } catch (MalformedDataException e) {
            refusalCount[0]++;
            assertThat(Dumps.describeDocument(receiver.document)).isEqualTo(before);
          }
        });
    assertThat(refusalCount[0]).isGreaterThan(100);
  }

  private static void mergeTogether(Document document, List<EncodedComposition> compositions) {
    document.startBulkMerge(compositions).mergeAndCommit();
  }

  /**
   * Merges {@code compositions} in random bundles, and returns what {@code document} would serve.
   */
  private static List<EncodedComposition> mergeTrimming(
      Document document, List<EncodedComposition> compositions, Random random) {
    List<List<EncodedComposition>> bundles = new ArrayList<>();
    for (int start = 0, end; start < compositions.size(); start = end) {
      end = Math.min(compositions.size(), start + random.nextInt(1, 4));
      bundles.add(compositions.subList(start, end));
    }
    BulkMerge merge = document.startBulkMerge(compositions);
    merge.enableTrimming(bundles.stream().map(List::size).toList());
    merge.mergeAndCommit();
    List<EncodedComposition> served = new ArrayList<>();
    for (int index = 0; index < bundles.size(); index++) {
      EncodedComposition trimmed = merge.findTrimmed(index);
      served.addAll(trimmed == null ? bundles.get(index) : List.of(trimmed));
    }
    return served;
  }

  /** Composes each run of {@code compositions} whose ranges follow each other. */
  private static List<EncodedComposition> composeAdjacent(List<EncodedComposition> compositions) {
    List<Composer> composers = new ArrayList<>();
    Map<Long, Integer> endBySite = new HashMap<>();
    for (EncodedComposition composition : compositions) {
      List<EncodedComposition.Site> ranges =
          composition.getSites().stream().filter(site -> site.to() > site.from()).toList();
      if (composers.isEmpty()
          || ranges.stream()
              .anyMatch(site -> endBySite.getOrDefault(site.id(), site.from()) != site.from())) {
        composers.add(new Composer());
        endBySite.clear();
      }
      composers.getLast().addComposition(composition);
      ranges.forEach(site -> endBySite.put(site.id(), site.to()));
    }
    return composers.stream().map(Composer::encode).toList();
  }

  private static Document integrateEdits(List<Edit> edits) {
    Document document = Document.open(MemoryNodeStore.EMPTY, 0, new Random(0));
    for (Edit edit : edits) {
      if (!document.getVersion().contains(edit.getId())) {
        document.integrate(List.of(edit));
      }
    }
    return document;
  }

  private static NodeContent createSection(int childCount, NodeContent child) {
    return new NodeContent(
        "section", "Pump", "", Map.of(), List.of(), Collections.nCopies(childCount, child));
  }

  /** Returns a suffix of the source's log that has every edit that {@code receiver} lacks. */
  private static List<Edit> selectBacklog(Replica receiver, Replica source, Random random) {
    List<Replica.Message> missing = receiver.listMissing(source);
    int heldCount = missing.isEmpty() ? source.log.size() : source.log.indexOf(missing.getFirst());
    int start = random.nextBoolean() ? heldCount : random.nextInt(heldCount + 1);
    return listEdits(source.log.subList(start, source.log.size()));
  }

  /** Composes {@code edits} directly, or as a random tree of compositions. */
  private static EncodedComposition composeInParts(List<Edit> edits, Random random) {
    Composer composer = new Composer();
    if (edits.size() < 2 || random.nextBoolean()) {
      edits.forEach(composer::addEdit);
    } else {
      int middle = random.nextInt(1, edits.size());
      composer.addComposition(composeInParts(edits.subList(0, middle), random));
      composer.addComposition(composeInParts(edits.subList(middle, edits.size()), random));
    }
    return composer.encode(1 + edits.size() % MAX_BLOCK_SIZE);
  }

  private static void assertEqualsDelivery(Document actual, List<Edit> edits) {
    Document expected = integrateEdits(edits);
    assertThat(Dumps.describeDocument(actual)).isEqualTo(Dumps.describeDocument(expected));
  }

  private static List<Edit> listEdits(List<Replica.Message> messages) {
    return new ArrayList<>(messages.stream().map(Replica.Message::edit).toList());
  }
}
