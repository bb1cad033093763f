package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeRecord;
import keel.core.Operation;
import keel.core.RecordScan;
import keel.core.codec.ColumnSet;
import keel.core.codec.Composer;
import keel.core.codec.EditDecoder;
import keel.core.codec.NodeDecoder;
import keel.core.codec.NodeEncoder;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;
import keel.core.composition.NodeDelta;
import keel.core.composition.StepComposer;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.scenario.ContendedHistory.Shape;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The record of a paragraph in which many authors have stored nearly the same merge. */
class ContendedRecordTest {
  @ParameterizedTest
  @EnumSource(names = {"TOKENS", "MARKED_TOKENS", "VALUE"})
  void recordIsLinearInItsAuthors(Shape shape) {
    assertThat(measureRecords(editTwice(shape, 48)))
        .isLessThan(8 * measureRecords(editTwice(shape, 12)));
  }

  @Test
  @ExpectedToFail(symptom = "\\d{6} to be less than: \\d{6}")
  void editsAreLinearInTheirAuthors() {
    assertThat(measureEdits(editTwice(Shape.TOKENS, 48)))
        .isLessThan(8 * measureEdits(editTwice(Shape.TOKENS, 12)));
  }

  /** A cleanup removes the copies of a merge, of which the second round has one for each author. */
  @ParameterizedTest
  @ValueSource(ints = {90, 130})
  void fewConcurrentAuthorsRepeatACleanup(int authorCount) {
    Peer hub = new ContendedHistory(Shape.VALUE, authorCount, 1).addConcurrentRounds(3, 1).hub;

    assertThat(countRemovedSideEntries(hub.log))
        .filteredOn(count -> count > authorCount / 2)
        .hasSizeBetween(1, 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 24})
  void typistIsCreditedWithoutAnEntryForEachMerge(int roundCount) {
    Peer hub = new ContendedHistory(Shape.VALUE, 3, 1).addConcurrentRounds(roundCount, 1).hub;
    hub.spliceText("p", 0, 0, "Note. ");

    Id edit = hub.spliceText("p", hub.getText("p").indexOf(" Nm"), 0, "0");

    List<Entry.SideTypist> typists =
        hub.document.lookUp(hub.getId("p")).getList(EntryKind.SIDE_TYPIST);
    assertThat(typists)
        .filteredOn(
            typist -> hub.document.getNodes().sites.unpack(typist.id()).site() == edit.site())
        .hasSizeBetween(1, 4);
    assertThat(hub.document.listConflicts().getFirst().sides().getFirst().entry().site())
        .isEqualTo(edit.site());
  }

  /** The second author names other sites earlier in the edit. */
  @Test
  void concurrentHeadsHaveTheSameBytesForTheSameContext() {
    Peer hub = new ContendedHistory(Shape.TOKENS, 40, 1).addSequentialRounds(1, 1).hub;
    List<Edit> base = List.copyOf(hub.log);
    List<byte[]> endings = new ArrayList<>();
    for (int rank = 100; rank < 102; rank++) {
      Peer author = new Peer(Map.of(), rank);
      author.receiveEdits(base);
      author.apply(new Operation.Splice(hub.getId("p"), 0, 50 * (rank - 100), "x ", null));
      byte[] bytes = author.log.getLast().bytes();
      endings.add(Arrays.copyOfRange(bytes, bytes.length - 32 * Long.BYTES, bytes.length));
      Peer reader = new Peer(Map.of(), 102);
      reader.receiveEdits(author.log);
      assertThat(listHeadContext(reader, hub.getId("p")))
          .hasSizeGreaterThan(32)
          .isEqualTo(listHeadContext(author, hub.getId("p")));
    }
    assertThat(endings.getFirst()).isEqualTo(endings.getLast());
  }

  @ParameterizedTest
  @EnumSource
  void recordRestoresEveryEntry(Shape shape) {
    Peer hub = editWithLag(shape);
    Node node = hub.document.lookUp(hub.getId("p"));
    SiteTable sites = hub.document.getNodes().sites;
    SymbolTable symbols = new SymbolTable();

    byte[] record = new NodeEncoder(sites, symbols).encode(node);

    assertThat(describeEntries(new NodeDecoder(sites, symbols).decode(node.id, record)))
        .isEqualTo(describeEntries(node));
  }

  @ParameterizedTest
  @EnumSource
  void compositionGivesTheSameSides(Shape shape) {
    Peer hub = editWithLag(shape);
    Peer reader = new Peer(Map.of(), 99);

    reader.document.merge(Composer.composeEdits(hub.log));

    Id id = hub.getId("p");
    assertThat(reader.document.getNode(id)).isEqualTo(hub.document.getNode(id));
    assertThat(reader.document.listConflicts()).isEqualTo(hub.document.listConflicts());
    assertThat(reader.document.lookUp(id).getEntries())
        .hasSameSizeAs(hub.document.lookUp(id).getEntries());
  }

  @ParameterizedTest
  @EnumSource
  void columnsRestoreTheRecord(Shape shape) {
    List<NodeRecord> records = listRecords(editWithLag(shape));
    TokenDictionary dictionary =
        TokenDictionary.fromSample(
            RecordColumns.collectStrings(List.of(RecordScan.fromIterator(records.iterator()))), 1);
    ColumnSet set = new ColumnSet();
    RecordColumns.encodeRecords(RecordScan.fromIterator(records.iterator()), dictionary, set);
    List<byte[]> columns = new ArrayList<>();
    set.forEachColumn((bytes, length, _) -> columns.add(Arrays.copyOf(bytes, length)));

    RecordScan decoded =
        RecordColumns.decodeRecords(
            allocator ->
                ByteBuffer.wrap(allocator.apply(columns.getFirst().length))
                    .put(columns.removeFirst()),
            dictionary,
            new ColumnSet());

    for (NodeRecord record : records) {
      assertThat(decoded.advance()).isTrue();
      assertThat(decoded.toRecord().bytes()).isEqualTo(record.bytes());
    }
  }

  @Test
  void damagedRecordIsDecodedOrRefused() {
    Peer hub = editTwice(Shape.MARKED_TOKENS, 10);
    Node node = hub.document.lookUp(hub.getId("p"));
    SiteTable sites = hub.document.getNodes().sites;
    SymbolTable symbols = new SymbolTable();
    byte[] record = new NodeEncoder(sites, symbols).encode(node);
    Random random = new Random(1);
    int refusalCount = 0;
    for (int count = 0; count < 3000; count++) {
      byte[] damaged = record.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      try {
        new NodeDecoder(sites, symbols).decode(node.id, damaged);
      } catch (MalformedDataException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(300, 2900);
  }

  @Test
  void snapshotSharesTheEntriesOfALargeRecord() {
    Peer hub = editTwice(Shape.MARKED_TOKENS, 24);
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

  /** More paragraphs are contended than stay decoded, and some change during a checkpoint. */
  @Test
  void checkpointsKeepEveryLargeRecord() {
    Peer hub = new ContendedHistory(Shape.TOKENS, 0, 1).hub;
    List<String> names = IntStream.range(0, 36).mapToObj(index -> "q" + index).toList();
    names.forEach(name -> hub.insertNode("S", 0, name + "'Set 50 Nm.'"));
    Peer other = new Peer(Map.of(), 1);
    other.receiveEdits(hub.log);
    for (String name : names) {
      for (int count = 0; count < 3; count++) {
        int offset = 4 + count * 200; // Inside the previous run, so that each is short.
        other.apply(new Operation.Splice(hub.getId(name), offset, 2, "6 ".repeat(200), null));
      }
      hub.clockMillis += 60_000;
      hub.spliceText(name, 4, 2, "70");
    }
    hub.receiveEdits(other.log);
    names.forEach(name -> hub.spliceText(name, 0, 0, "First. "));

    DocumentSnapshot first = hub.document.createSnapshot();
    MemoryNodeStore store =
        MemoryNodeStore.EMPTY.withChanges(first.encodeHeader(), first.encodeChangedRecords());
    names.subList(0, 18).forEach(name -> hub.spliceText(name, 0, 0, "Second. "));
    hub.document.installCheckpoint(first, store);
    DocumentSnapshot second = hub.document.createSnapshot();
    Document reopened =
        Document.open(
            store.withChanges(second.encodeHeader(), second.encodeChangedRecords()), 1, hub.random);

    Peer expected = new Peer(Map.of(), 2);
    expected.receiveEdits(hub.log);
    for (String name : names) {
      Id id = hub.getId(name);
      assertThat(hub.document.lookUp(id).listTombstones()).hasSizeGreaterThan(1024);
      assertThat(describeEntries(reopened.lookUp(id)))
          .isEqualTo(describeEntries(hub.document.lookUp(id)));
      assertThat(reopened.getNode(id)).isEqualTo(expected.document.getNode(id));
    }
    assertThat(reopened.listConflicts()).isEqualTo(expected.document.listConflicts());
  }

  /** Returns, for each edit of {@code log}, the number of entries of sides that it removes. */
  private static List<Long> countRemovedSideEntries(List<Edit> log) {
    SiteTable sites = new SiteTable();
    Set<Long> sideIds = new HashSet<>();
    List<Long> counts = new ArrayList<>();
    for (Edit edit : log) {
      StepComposer composer = new StepComposer();
      EditDecoder.inspect(edit, sites, composer);
      NodeDelta delta = composer.listNetSteps().getFirst();
      delta.insertedEntries.stream()
          .filter(Entry.TextSides.class::isInstance)
          .forEach(entry -> sideIds.add(entry.id()));
      counts.add(delta.removedEntries.longStream().filter(sideIds::contains).count());
    }
    return counts;
  }

  private static List<Id> listHeadContext(Peer peer, Id id) {
    List<Entry.TextHead> heads = peer.document.lookUp(id).getList(EntryKind.TEXT_HEAD);
    return Arrays.stream(heads.getFirst().context())
        .mapToObj(peer.document.getNodes().sites::unpack)
        .sorted()
        .toList();
  }

  private static Peer editTwice(Shape shape, int authorCount) {
    return new ContendedHistory(shape, authorCount, 1).addConcurrentRounds(2, 5).hub;
  }

  private static Peer editWithLag(Shape shape) {
    return new ContendedHistory(shape, 12, 2)
        .addConcurrentRounds(2, 20)
        .addLaggingRounds(8, 1, 12)
        .hub;
  }

  private static List<NodeRecord> listRecords(Peer hub) {
    List<NodeRecord> records = new ArrayList<>();
    hub.document.createSnapshot().encodeChangedRecords().forEachRemaining(records::add);
    return records;
  }

  private static int measureRecords(Peer hub) {
    return listRecords(hub).stream().mapToInt(record -> record.bytes().length).sum();
  }

  private static int measureEdits(Peer hub) {
    return hub.log.stream().mapToInt(edit -> edit.bytes().length).sum();
  }

  private static List<Object> describeEntries(Node node) {
    return Arrays.stream(node.getEntries()).map(ContendedRecordTest::describeValue).toList();
  }

  /** Returns a value that is equal for {@link Entry entries} with equal arrays. */
  private static Object describeValue(Object value) {
    return switch (value) {
      case int[] key -> Arrays.toString(key);
      case long[] ids -> Arrays.toString(ids);
      case List<?> list -> list.stream().map(ContendedRecordTest::describeValue).toList();
      case Record record -> {
        List<Object> components = new ArrayList<>();
        for (var component : record.getClass().getRecordComponents()) {
          try {
            Object field = component.getAccessor().invoke(record);
            components.add(field == null ? "null" : describeValue(field));
          } catch (ReflectiveOperationException e) {
            throw new LinkageError(component.getName(), e);
          }
        }
        yield components;
      }
      default -> value;
    };
  }
}
