package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.ArchiveUnavailableException;
import keel.core.NodeStore;
import keel.core.codec.CompositionEncoder;
import keel.core.codec.EncodedComposition;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.view.Header;

/** Composes all edits of a state without reading them: the result inserts what its nodes hold. */
final class StateComposer implements NodeStore.RecordVisitor {
  private final LongArrayList ids = new LongArrayList();

  private StateComposer() {}

  /** Implements {@link DocumentSnapshot#composeState}. */
  static EncodedComposition compose(Header header, NodeRecords records) {
    if (!header.isComplete()) {
      throw new ArchiveUnavailableException(
          "this state lacks the effects of some of its edits, so it cannot stand for them");
    }
    List<CounterRange> ranges = new ArrayList<>();
    header.version.forEachSite(
        (site, counter) -> ranges.add(new CounterRange(header.sites.findIndex(site), 0, counter)));
    StateComposer visitor = new StateComposer();
    records.forEachLiveRecord(visitor);
    records.forEachArchivedRecord(visitor);
    CompositionEncoder encoder = new CompositionEncoder(header.sites, ranges);
    visitor
        .ids
        .longStream()
        .sorted()
        .distinct()
        .forEach(
            id ->
                encoder.addNode(NodeDelta.fromState(Objects.requireNonNull(records.loadNode(id)))));
    return encoder.finish(0, header.clock, header.requests.listRequests());
  }

  @Override
  public int findCandidate(byte[] bytes, int from, int to) {
    return from;
  }

  @Override
  public boolean isAlwaysVisited(byte firstByte) {
    return true;
  }

  @Override
  public boolean visitRecord(long key, byte[] bytes, int from, int to) {
    ids.add(key);
    return true;
  }
}
