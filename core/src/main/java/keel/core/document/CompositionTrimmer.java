package keel.core.document;

import java.util.ArrayList;
import java.util.List;
import keel.core.FixedVersion;
import keel.core.codec.CompositionEncoder;
import keel.core.codec.EncodedComposition;
import keel.core.codec.LatestRequests;
import keel.core.composition.CounterRange;
import keel.core.composition.NodeDelta;
import keel.core.composition.StepComposer;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.VersionVector;

/**
 * Collects the steps with which a bundle of compositions changes a fork, and encodes them as the
 * composition of only those edits that the fork lacked. A peer stores and serves that in place of
 * the bundle, so one missing edit does not make every further peer merge a thousand others again.
 *
 * <p>The result omits a removal that any edit of the fork has made too. It is therefore valid only
 * after all of those edits, and names them as its {@link EncodedComposition#getDependencies}. See
 * journal/trimmed-compositions.md. Used by the thread of the fork.
 */
final class CompositionTrimmer {
  /** Bounds the steps that are objects at once. */
  private static final int MAX_BUNDLE_BYTES = 2 << 20;

  /** The size of one site among the dependencies. */
  private static final int DEPENDENCY_BYTES = 11;

  private final Transaction fork;
  private final List<EncodedComposition> bundle;
  private final VersionVector startVersion;
  private final StepComposer steps = new StepComposer();

  /** Call it before {@code fork} merges {@code bundle}. */
  CompositionTrimmer(Transaction fork, List<EncodedComposition> bundle) {
    this.fork = fork;
    this.bundle = bundle;
    startVersion = fork.header.version.copy(fork.header.sites);
  }

  /**
   * Returns whether to trim {@code bundle} if it adds {@code gainedCount} counters to a version of
   * {@code siteCount} sites: if at least half of it is held, and outweighs the dependencies.
   */
  static boolean isWorthTrimming(List<EncodedComposition> bundle, long gainedCount, int siteCount) {
    long counterCount = countCounters(bundle);
    if (gainedCount == 0 || 2 * gainedCount > counterCount) {
      return false;
    }
    long byteCount =
        bundle.stream()
            .flatMap(member -> member.getColumns().stream())
            .mapToLong(column -> column.length)
            .sum();
    return bundle.getFirst().getEditCount() > 0
        && byteCount <= MAX_BUNDLE_BYTES
        && byteCount >= 4L * DEPENDENCY_BYTES * siteCount;
  }

  /**
   * Takes the transformed steps on a node before they are applied, and drops those without effect.
   */
  void addDelta(NodeDelta delta) {
    if (delta.creation == null && delta.hasRemovals()) {
      Node current = fork.nodes.findFetchedNode(delta.node);
      if (current != null) {
        delta.dropAbsentRemovals(current);
      }
    }
    // A node without steps stays listed: a later receiver may hold an insertion that has cancelled.
    steps.addDelta(delta);
  }

  /** Call it once the fork has merged the bundle, and nothing else. */
  EncodedComposition encodeResult() {
    SiteTable sites = fork.header.sites;
    List<CounterRange> ranges = new ArrayList<>();
    FixedVersion.Builder dependencies = new FixedVersion.Builder();
    fork.header.version.forEachSite(
        (site, counter) -> {
          int from = startVersion.getCounter(site);
          if (counter > from) {
            ranges.add(new CounterRange(sites.findIndex(site), from, counter));
          } else {
            dependencies.accept(site, counter);
          }
        });
    LatestRequests requests = new LatestRequests();
    bundle.stream()
        .flatMap(member -> member.getRequests().stream())
        .filter(request -> !startVersion.contains(request.edit()))
        .forEach(requests::addRequest);
    CompositionEncoder encoder = new CompositionEncoder(sites, ranges);
    encoder.addBlocks(steps);
    return encoder.finish(
        estimateEditCount(ranges),
        bundle.stream().mapToLong(EncodedComposition::getClock).max().orElseThrow(),
        requests.listRequests(),
        dependencies.build());
  }

  /** A composition does not tell where one edit ends and the next begins. */
  private int estimateEditCount(List<CounterRange> ranges) {
    double share =
        ranges.stream().mapToDouble(range -> range.to() - range.from()).sum()
            / (double) countCounters(bundle);
    double editCount = bundle.stream().mapToDouble(EncodedComposition::getEditCount).sum();
    return Math.max(ranges.size(), (int) (share * editCount));
  }

  private static long countCounters(List<EncodedComposition> bundle) {
    return bundle.stream()
        .flatMap(member -> member.getSites().stream())
        .mapToLong(site -> site.to() - site.from())
        .sum();
  }
}
