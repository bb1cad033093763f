package keel.core.history;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.List;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/**
 * Short hashes of node ids, by which the edit archive indexes its blocks. They are stored, so the
 * function is part of that format. A collision only makes a reader decode more edits.
 */
public final class NodeFingerprints implements StepSink {
  private static final int BIT_COUNT = 28;

  private final SiteTable sites = new SiteTable();
  private final IntOpenHashSet fingerprints = new IntOpenHashSet();

  private NodeFingerprints() {}

  /** Returns a non-negative value. */
  public static int computeFingerprint(Id node) {
    return (int) (Hashes.combine(node.site(), node.counter()) >>> (Long.SIZE - BIT_COUNT));
  }

  /** Returns the distinct fingerprints of the nodes that the steps of {@code edits} name. */
  public static int[] collectFingerprints(List<Edit> edits) {
    NodeFingerprints sink = new NodeFingerprints();
    for (Edit edit : edits) {
      EditDecoder.inspect(edit, sink.sites, sink);
    }
    return sink.fingerprints.toIntArray();
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    addNode(initial.id());
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    addNode(node);
  }

  @Override
  public void removeEntry(long node, long entryId) {
    addNode(node);
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    addNode(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    addNode(family);
  }

  private void addNode(long node) {
    fingerprints.add(computeFingerprint(sites.unpack(node)));
  }
}
