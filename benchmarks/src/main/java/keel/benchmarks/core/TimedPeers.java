package keel.benchmarks.core;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.codec.Composer;
import keel.core.document.ChangeListener;
import keel.core.document.Document;
import keel.core.document.PendingEdit;

/** Documents of one thread, each with an event stream, and the CPU time of their edits. */
final class TimedPeers {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** As in the peer's event stream. */
  private static final int MAX_CHANGE_COUNT = 20_000;

  /** All edits, in the order of their commits, which is causal. */
  final List<Edit> edits = new ArrayList<>();

  LongSummaryStatistics saveNanos = new LongSummaryStatistics();
  LongSummaryStatistics receiveNanos = new LongSummaryStatistics();
  LongSummaryStatistics editBytes = new LongSummaryStatistics();
  long maxGroupNanos;
  long timeMillis = 1_800_000_000_000L;

  /** Covers all edits and events, so two versions with the same digest made the same decisions. */
  long digest;

  private final List<Document> documents = new ArrayList<>();
  private final int[] deliveredCounts;

  TimedPeers(int peerCount) {
    deliveredCounts = new int[peerCount];
    for (int peer = 0; peer < peerCount; peer++) {
      Document document = Document.open(EmptyNodeStore.INSTANCE, peer, new SplittableRandom(peer));
      document.setChangeListener(
          new ChangeListener() {
            @Override
            public void onEdit(Edit edit, List<TreeChange> changes) {
              digest = Hashes.combine(digest, changes.size());
            }

            @Override
            public int getMaxChangeCount() {
              return MAX_CHANGE_COUNT;
            }
          });
      documents.add(document);
    }
  }

  static long getCpuNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  Document getDocument(int peer) {
    return documents.get(peer);
  }

  /** Returns the created nodes. */
  List<Id> commitEdit(int peer, List<Operation> operations) {
    long startNanos = getCpuNanos();
    PendingEdit pending = documents.get(peer).prepareEdit("user", operations, timeMillis);
    pending.commit();
    saveNanos.accept(getCpuNanos() - startNanos);
    edits.add(pending.getEdit());
    editBytes.accept(pending.getEdit().bytes().length);
    digest = Hashes.combine(digest, Arrays.hashCode(pending.getEdit().bytes()));
    return pending.getCreated();
  }

  /** Gives {@code peer} those of the first {@code editCount} edits that it lacks, as one group. */
  void deliverEdits(int peer, int editCount) {
    Document document = documents.get(peer);
    List<Edit> missing = takeMissingEdits(peer, editCount);
    long startNanos = getCpuNanos();
    document.integrate(missing);
    long nanos = getCpuNanos() - startNanos;
    missing.forEach(_ -> receiveNanos.accept(nanos / missing.size()));
    maxGroupNanos = Math.max(maxGroupNanos, nanos);
  }

  private List<Edit> takeMissingEdits(int peer, int editCount) {
    int start = deliveredCounts[peer];
    deliveredCounts[peer] = Math.max(start, editCount);
    return edits.subList(start, deliveredCounts[peer]).stream()
        .filter(edit -> !getDocument(peer).getVersion().contains(edit.getId()))
        .toList();
  }

  /** Delivers all edits to all peers, and checks that their trees are then equal. */
  void deliverAllEdits() {
    for (int peer = 0; peer < documents.size(); peer++) {
      deliverEdits(peer, edits.size());
      if (getDocument(peer).getTreeHash() != getDocument(0).getTreeHash()) {
        throw new IllegalStateException("peer " + peer + " and peer 0 have different tree hashes");
      }
    }
  }

  /** As {@link #deliverAllEdits}, with one composition for each peer, as in a heal. */
  void mergeAllEdits() {
    for (int peer = 0; peer < documents.size(); peer++) {
      Document document = documents.get(peer);
      List<Edit> missing = takeMissingEdits(peer, edits.size());
      if (!missing.isEmpty()) {
        document.merge(Composer.composeEdits(missing));
      }
    }
    deliverAllEdits();
  }

  void resetStatistics() {
    saveNanos = new LongSummaryStatistics();
    receiveNanos = new LongSummaryStatistics();
    editBytes = new LongSummaryStatistics();
    maxGroupNanos = 0;
  }
}
