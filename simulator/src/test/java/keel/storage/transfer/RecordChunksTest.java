package keel.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.NodeRecord;
import keel.core.Operation;
import keel.core.Position;
import keel.core.RecordScan;
import keel.core.codec.ColumnSet;
import keel.core.codec.RecordColumns;
import keel.core.codec.TokenDictionary;
import keel.core.document.Document;
import keel.simulator.fuzz.Fuzzer;
import keel.simulator.fuzz.SampleHistory;
import keel.storage.file.FileNames;
import keel.storage.table.LiveBlock;
import keel.storage.table.TableBlock;
import org.junit.jupiter.api.Test;

class RecordChunksTest {
  private static final List<MemoryNodeStore> STORES = SampleHistory.create(800).stores();
  private static final List<NodeRecord> RECORDS = listRecords(STORES.getLast());

  @Test
  void restoresEveryByteOfConcurrentlyEditedRecords() {
    TokenDictionary dictionary = createDictionary(RECORDS);
    for (int editCount = 0; editCount < STORES.size(); editCount += 10) {
      assertRoundTrip(listRecords(STORES.get(editCount)), dictionary);
    }
  }

  @Test
  void restoresAnyTextWithAnyDictionary() {
    List<String> pieces =
        List.of(
            " ",
            "  ",
            "a",
            "A",
            "Z",
            "@",
            "[",
            "`",
            "{",
            "pump",
            "Pump",
            "PUMP",
            "\t",
            "\n",
            ".",
            ". ",
            "12.5",
            "°C",
            "弁",
            "🔧",
            "sevenbs",
            "eightbts",
            "1234567",
            "fifteenbyteslon",
            "sixteenbyteslong",
            "012345678901234",
            "0123456789012345");
    SplittableRandom random = new SplittableRandom(1);
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < 5000; index++) {
      StringBuilder text = new StringBuilder();
      for (int count = random.nextInt(8); count > 0; count--) {
        text.append(pieces.get(random.nextInt(pieces.size())));
      }
      texts.add(text.toString());
    }
    List<NodeRecord> records = createParagraphs(texts);

    for (int sampleSize : List.of(0, 50, records.size())) {
      assertRoundTrip(records, createDictionary(records.subList(0, sampleSize)));
    }
  }

  @Test
  void codesMoreWordsThanTheDictionaryHolds() {
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < 80_000; index += 2) {
      String words = formatWord(index) + " " + formatWord(index + 1);
      texts.add(words + " " + words);
    }
    List<NodeRecord> records = createParagraphs(texts);

    assertRoundTrip(records, createDictionary(records));
  }

  @Test
  void mutatedColumnIsDecodedOrRefused() {
    TokenDictionary dictionary = createDictionary(RECORDS);
    ColumnSet set = new ColumnSet();
    RecordColumns.encodeRecords(scanRecords(RECORDS), dictionary, set);
    List<byte[]> columns = new ArrayList<>();
    set.forEachColumn((bytes, length, _) -> columns.add(Arrays.copyOf(bytes, length)));
    Fuzzer.runCases(
        1000,
        random -> {
          List<byte[]> mutated = new ArrayList<>(columns);
          mutated.add(dictionary.getList());
          int target = random.nextInt(mutated.size());
          mutated.set(target, Fuzzer.mutateBytes(mutated.get(target), random));
          try {
            TokenDictionary received = TokenDictionary.fromList(mutated.removeLast());
            ColumnSet.Source source =
                allocator ->
                    ByteBuffer.wrap(allocator.apply(mutated.getFirst().length))
                        .put(mutated.removeFirst());
            RecordColumns.decodeRecords(source, received, set)
                .toIterator()
                .forEachRemaining(_ -> {});
            return false;
          } catch (MalformedDataException e) {
            return true;
          }
        });
  }

  private static void assertRoundTrip(List<NodeRecord> records, TokenDictionary dictionary) {
    RecordChunks.Buffers buffers =
        RecordChunks.decodeBlocks(
            RecordChunks.encodeRecords(scanRecords(records), dictionary, LongSet.of()),
            TokenDictionary.fromList(dictionary.getList()),
            FileNames.Kind.LIVE,
            RetainedRecords.EMPTY);

    List<NodeRecord> actual = new ArrayList<>();
    RecordScan current = scanRecords(List.of());
    for (TableBlock block : buffers.blocks) {
      byte[] bytes =
          Arrays.copyOfRange(block.bytes(), block.offset(), block.offset() + block.length());
      for (int index = 0; index < LiveBlock.getRecordCount(bytes); index++) {
        LiveBlock.loadRecord(bytes, index, current);
        actual.add(current.toRecord());
      }
    }
    assertThat(actual.stream().map(RecordChunksTest::listFields).toList())
        .isEqualTo(records.stream().map(RecordChunksTest::listFields).toList());
    buffers.release();
  }

  private static List<Object> listFields(NodeRecord record) {
    return List.of(
        record.key(),
        ByteBuffer.wrap(record.bytes()),
        record.indexFlags(),
        record.indexValue(),
        record.indexTime());
  }

  private static RecordScan scanRecords(List<NodeRecord> records) {
    return RecordScan.fromIterator(records.iterator());
  }

  private static TokenDictionary createDictionary(List<NodeRecord> sample) {
    return TokenDictionary.fromSample(
        RecordColumns.collectStrings(List.of(scanRecords(sample))), 1);
  }

  /** Returns all records, also the deleted ones, as live records. */
  private static List<NodeRecord> listRecords(MemoryNodeStore store) {
    return store.records().values().stream()
        .map(
            record ->
                new NodeRecord(
                    record.key(),
                    record.bytes(),
                    false,
                    record.indexFlags(),
                    record.indexFlags() == 0 ? 0 : record.indexValue(),
                    record.indexFlags() == 0 ? 0 : record.indexTime()))
        .toList();
  }

  private static List<NodeRecord> createParagraphs(List<String> texts) {
    List<NodeContent> paragraphs =
        texts.stream().map(text -> createContent(text, List.of())).toList();
    Document document = SampleHistory.openDocument(MemoryNodeStore.EMPTY, 1);
    Operation insert = new Operation.Insert(null, Position.LAST, createContent("", paragraphs));
    document.prepareEdit("ada", List.of(insert), 1000).commit();
    return listRecords(SampleHistory.createStore(MemoryNodeStore.EMPTY, document));
  }

  private static NodeContent createContent(String text, List<NodeContent> children) {
    return new NodeContent("para", "", text, Map.of(), List.of(), children);
  }

  private static String formatWord(int number) {
    StringBuilder word = new StringBuilder();
    Integer.toString(number).chars().forEach(digit -> word.append((char) (digit - '0' + 'a')));
    return word.toString();
  }
}
