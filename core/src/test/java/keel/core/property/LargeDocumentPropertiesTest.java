package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import keel.core.DocumentView;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.NodeRecord;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.RecordScan;
import keel.core.codec.ColumnSet;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;
import keel.core.document.Document;
import keel.core.ot.Step;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories on a document that is large enough for eviction, state overlays, bulk merges,
 * chunked child lists and tree texts to occur together. Each peer is compared with a document that
 * integrates its log edit by edit, and that one with {@link RecomputedTree}.
 */
class LargeDocumentPropertiesTest {
  private static final int ROUND_COUNT = 32;
  private static final int MAX_BURST_EDIT_COUNT = 300;

  private final List<LargeDocumentPeer> peers = new ArrayList<>();

  /** The nodes on which edits collide: chapters, some sections, long lists and long paragraphs. */
  private final List<Id> hotNodes = new ArrayList<>();

  /** Few enough that concurrent moves form cycles. */
  private final List<Id> contendedNodes = new ArrayList<>();

  private final List<Id> longParagraphs = new ArrayList<>();
  private int rejectionCount;
  private Random random;
  private RandomOperations operations;

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("keel.seedFactor", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void peersAgreeWithEditByEditIntegrationAndTheDefinitions(long seed) {
    random = new Random(Hashes.mix(seed));
    operations = new RandomOperations(random);
    for (int index = 0; index < 4; index++) {
      peers.add(new LargeDocumentPeer(random, index == 1 ? new MirrorTree() : null));
    }
    createManual();
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound(operations.pickElement(peers));
      if (round == ROUND_COUNT / 2) {
        LargeDocumentPeer peer = operations.pickElement(peers);
        assertSameState(peer, integrateEditByEdit(peer));
      }
    }
    formCycles();
    synchronizeAll();
    Document expected = integrateEditByEdit(peers.getFirst());
    for (LargeDocumentPeer peer : peers) {
      assertSameState(peer, expected);
      peer.restart();
      assertSameDump(peer.document, expected);
      assertLiveTierHasVisibleNodes(peer.store, expected);
      assertTranscodingRestoresRecords(peer.store);
    }
    assertThat(rejectionCount).isPositive();
    assertThat(peers.stream().mapToInt(peer -> peer.bulkMergeCount).sum()).isGreaterThan(20);
  }

  private void createManual() {
    NodeContent paragraph = NodeContent.of("para", "", "ab cd ef");
    NodeContent section = createParent("section", Collections.nCopies(30, paragraph));
    List<NodeContent> parts = new ArrayList<>(Collections.nCopies(40, section));
    parts.set(0, createParent("list", Collections.nCopies(Node.MAX_FLAT_CHILD_COUNT, paragraph)));
    parts.set(1, NodeContent.of("long", "", "ab cde f ".repeat(455)));
    parts.set(2, NodeContent.of("long", "", "ab cde f ".repeat(40)));
    NodeContent chapter = createParent("chapter", parts);
    LargeDocumentPeer creator = peers.getFirst();
    creator.commitEdit(
        List.of(
            new Operation.Insert(
                null, Position.LAST, createParent("book", Collections.nCopies(8, chapter)))));
    for (NodeView node : Dumps.listAllNodes(creator.document)) {
      if (node.type().equals("long") && random.nextInt(4) == 0) {
        longParagraphs.add(node.id());
      }
      if (!node.type().equals("para")
          && (!node.type().equals("section") || random.nextInt(20) == 0)) {
        hotNodes.add(node.id());
      }
    }
    longParagraphs.add(creator.nodeIds.getLast());
    contendedNodes.add(creator.document.getRootId());
    contendedNodes.addAll(creator.document.getChildren(contendedNodes.getFirst()).subList(0, 3));
    contendedNodes.addAll(creator.document.getChildren(contendedNodes.getLast()).subList(0, 5));
    synchronizeAll();
  }

  private static NodeContent createParent(String type, List<NodeContent> children) {
    return new NodeContent(type, "", "", Map.of(), List.of(), children);
  }

  private void runRound(LargeDocumentPeer peer) {
    int treePercent = operations.pickElement(List.of(0, 5, 20, 60));
    for (int count = random.nextInt(MAX_BURST_EDIT_COUNT); count > 0; count--) {
      Supplier<NodeView> nodePicker =
          random.nextInt(3) == 0
              ? () -> peer.document.getNode(operations.pickElement(contendedNodes))
              : () -> pickNode(peer);
      peer.commitEdit(
          List.of(
              random.nextInt(100) < treePercent
                  ? operations.createOperation(peer.document, peer.ownEdits, nodePicker)
                  : createContentOperation(peer)));
    }
    LargeDocumentPeer source = operations.pickElement(peers);
    switch (random.nextInt(10)) {
      case 0 -> peer.restart();
      case 1, 2, 3 -> peer.advanceCheckpoint();
      case 4 -> {
        if (peer.mirror == null) { // A state merge does not call the listener.
          peer.mergeState(source);
        }
      }
      default -> {}
    }
    operations.pickElement(peers).receiveEdits(source);
    SearchPropertiesTest.checkSearch(peer.document, new Random(peer.log.size()));
  }

  /** Makes concurrent moves with at least one cycle. A later local move would retire rejections. */
  private void formCycles() {
    LargeDocumentPeer first = peers.getFirst();
    Operation insert =
        new Operation.Insert(
            first.document.getRootId(), Position.LAST, NodeContent.of("section", "", ""));
    first.commitEdit(List.of(insert, insert));
    List<Id> pair = first.log.getLast().created();
    synchronizeAll();
    peers.forEach(this::moveContendedNodes);
    first.commitEdit(List.of(new Operation.Move(pair.get(0), pair.get(1), Position.LAST)));
    peers
        .getLast()
        .commitEdit(List.of(new Operation.Move(pair.get(1), pair.get(0), Position.LAST)));
  }

  private void moveContendedNodes(LargeDocumentPeer peer) {
    for (int count = 0; count < 30; count++) {
      Id node = operations.pickElement(contendedNodes);
      Id parent = operations.pickElement(contendedNodes.subList(1, contendedNodes.size()));
      if (!RandomOperations.isAncestorOrSelf(peer.document, node, parent)) {
        peer.commitEdit(List.of(new Operation.Move(node, parent, Position.LAST)));
      }
    }
  }

  private Operation createContentOperation(LargeDocumentPeer peer) {
    while (true) {
      NodeView node =
          random.nextInt(3) == 0
              ? peer.document.getNode(operations.pickElement(longParagraphs))
              : pickNode(peer);
      int kind = random.nextBoolean() ? 29 : 20 + random.nextInt(10);
      Operation operation =
          operations.createContentOperation(kind, peer.document, node, peer.ownEdits);
      if (operation != null) {
        return operation;
      }
    }
  }

  /** Picks a hot node, a child of one, a recently created node or any node. */
  private NodeView pickNode(LargeDocumentPeer peer) {
    List<Id> ids =
        switch (random.nextInt(6)) {
          case 0, 1 -> hotNodes;
          case 2 -> peer.document.getChildren(operations.pickElement(hotNodes));
          case 3 -> peer.nodeIds.subList(peer.nodeIds.size() - 50, peer.nodeIds.size());
          default -> peer.nodeIds;
        };
    NodeView node = peer.document.getNode(operations.pickElement(ids.isEmpty() ? hotNodes : ids));
    // Without this bias, most of the manual ends up deleted.
    return node.state() == NodeState.LIVE || random.nextBoolean() ? node : pickNode(peer);
  }

  private void synchronizeAll() {
    for (LargeDocumentPeer target : peers) {
      peers.forEach(target::receiveEdits);
    }
  }

  /** Returns a document with the log of {@code peer}, after comparing it with the definitions. */
  private Document integrateEditByEdit(LargeDocumentPeer peer) {
    SiteTable sites = new SiteTable();
    List<Step> steps = new ArrayList<>();
    Document document = Document.createObserved(sites, 0, random, steps::add);
    peer.log.forEach(entry -> document.integrate(List.of(entry.edit())));
    ListState state = new ListState(new EntryOrder(sites)).applySteps(steps);
    RecomputedTree tree = new RecomputedTree(state, sites, random);
    assertSameElements(
        Dumps.describeStructure(document.createSnapshot()),
        tree.describeStructure(steps.getFirst().node(), document));
    rejectionCount += tree.rejectionCount;
    return document;
  }

  private static void assertSameState(LargeDocumentPeer peer, Document expected) {
    assertSameDump(peer.document.createSnapshot(), expected);
    if (peer.mirror != null) {
      Id root = expected.getRootId();
      assertSameElements(peer.mirror.exportSubtree(root), Dumps.exportSubtree(expected, root));
    }
  }

  private static void assertSameDump(DocumentView actual, Document expected) {
    assertSameElements(
        Dumps.describeDocument(actual), Dumps.describeDocument(expected.createSnapshot()));
  }

  /** A peer without the memory area can read the whole visible manual. */
  private void assertLiveTierHasVisibleNodes(MemoryNodeStore store, Document expected) {
    Document joiner = Document.open(new LiveTierStore(store), 0, random);
    Id root = expected.getRootId();
    assertSameElements(Dumps.exportSubtree(joiner, root), Dumps.exportSubtree(expected, root));
  }

  private static void assertTranscodingRestoresRecords(MemoryNodeStore store) {
    byte[] strings =
        RecordColumns.collectStrings(List.of(RecordScan.fromIterator(store.scanRecords())));
    TokenDictionary dictionary = TokenDictionary.fromSample(strings, 1);
    ColumnSet set = new ColumnSet();
    RecordColumns.encodeRecords(RecordScan.fromIterator(store.scanRecords()), dictionary, set);
    List<byte[]> columns = new ArrayList<>();
    set.forEachColumn((bytes, length, _) -> columns.add(Arrays.copyOf(bytes, length)));
    RecordScan decoded =
        RecordColumns.decodeRecords(
            allocator ->
                ByteBuffer.wrap(allocator.apply(columns.getFirst().length))
                    .put(columns.removeFirst()),
            TokenDictionary.fromList(dictionary.getList()),
            new ColumnSet());
    Iterator<NodeRecord> originals = store.scanRecords();
    while (decoded.advance()) {
      assertThat(decoded.toRecord().bytes()).isEqualTo(originals.next().bytes());
    }
    assertThat(originals).isExhausted();
  }

  /** Compares nested lists, and reports only the first difference. */
  private static void assertSameElements(List<?> actual, List<?> expected) {
    for (int index = 0; index < Math.min(actual.size(), expected.size()); index++) {
      if (actual.get(index) instanceof List<?> list) {
        assertSameElements(list, (List<?>) expected.get(index));
      } else if (!actual.get(index).equals(expected.get(index))) {
        assertThat(actual.get(index)).as("index " + index).isEqualTo(expected.get(index));
      }
    }
    assertThat(actual.size()).isEqualTo(expected.size());
  }
}
