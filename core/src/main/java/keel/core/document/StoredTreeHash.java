package keel.core.document;

import java.util.Iterator;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.codec.NodeDecoder;
import keel.core.tree.NodeHashes;
import keel.core.view.Header;

/**
 * Computes the tree hash of a checkpoint from its records. It reads all of them, memory area
 * included.
 */
public final class StoredTreeHash {
  private StoredTreeHash() {}

  /** Returns whether the header of {@code store} has the hash of its records. */
  public static boolean isCorrect(NodeStore store) {
    Header header = Header.decode(store.readHeader());
    return header.summary.treeHash == computeHash(store, header);
  }

  /** Returns the header of {@code store} with the hash of its records. */
  public static byte[] correctHeader(NodeStore store) {
    Header header = Header.decode(store.readHeader());
    header.summary.treeHash = computeHash(store, header);
    return header.encode();
  }

  private static long computeHash(NodeStore store, Header header) {
    NodeDecoder decoder = new NodeDecoder(header.sites, header.symbols);
    long hash = 0;
    for (Iterator<NodeRecord> records = store.scanRecords(); records.hasNext(); ) {
      NodeRecord record = records.next();
      hash += NodeHashes.hashNode(decoder.decode(record.key(), record.bytes()), header.sites);
    }
    return hash;
  }
}
