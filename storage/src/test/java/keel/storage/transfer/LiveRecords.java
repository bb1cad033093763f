package keel.storage.transfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.codec.NodeDecoder;
import keel.core.codec.NodeEncoder;
import keel.core.codec.TokenDictionary;
import keel.core.document.Document;
import keel.core.state.SiteTable;
import keel.core.state.SymbolTable;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.LocalDisk;
import keel.storage.table.TableStore;

/** The records of a stopped peer's checkpoint and their codecs, for the benchmarks of a join. */
final class LiveRecords {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_SYMBOL_COUNT = 10_000;

  final TableStore store;
  final Id rootId;
  final TokenDictionary dictionary;
  final NodeDecoder decoder;
  final NodeEncoder encoder;

  LiveRecords(Path dataDirectory) throws IOException {
    store = Checkpoint.read(new LocalDisk(dataDirectory)).store();
    dictionary = RecordChunks.createDictionary(store.liveTables().getLast());
    Document document = Document.open(store, 0, new SplittableRandom(1));
    rootId = document.getRootId();
    // Only the indexes of sites and symbols matter here.
    SiteTable sites = new SiteTable();
    document.getVersion().forEachSite((site, _) -> sites.defineSite(site, 0, 1));
    SymbolTable symbols = new SymbolTable();
    for (int index = 0; index < MAX_SYMBOL_COUNT; index++) {
      symbols.intern(Integer.toString(index));
    }
    decoder = new NodeDecoder(sites, symbols);
    encoder = new NodeEncoder(sites, symbols);
  }

  /** Reports the live part in ascending chunks of about the size that a transfer has. */
  void forEachChunk(Consumer<List<NodeRecord>> consumer) {
    Iterator<NodeRecord> records = store.scanRecords(false).toIterator();
    while (records.hasNext()) {
      List<NodeRecord> chunk = new ArrayList<>();
      for (int byteCount = 0; byteCount < CHUNK_BYTES && records.hasNext(); ) {
        NodeRecord record = records.next();
        byteCount += record.bytes().length;
        if (!record.isArchivable()) {
          chunk.add(record);
        }
      }
      consumer.accept(chunk);
    }
  }
}
