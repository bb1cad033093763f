package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import org.jspecify.annotations.Nullable;

/**
 * Merges consecutive compositions into a fork of a document, so that the document's thread goes on
 * editing. Any thread calls {@link #mergeBlocks}, and then the document's thread calls {@link
 * #commit} or, also after a failure, {@link #abort}.
 */
public final class BulkMerge {
  private final Document document;
  private final Transaction fork;

  /** What the next {@link #mergeBlocks} merges. */
  private Supplier<List<EncodedComposition>> pending;

  /** The lengths of the bundles that {@link #pending} consists of, if they may be trimmed. */
  private List<Integer> bundleSizes = List.of();

  private final Map<Integer, EncodedComposition> trimmedByIndex = new HashMap<>();

  /** The version of the document at the start, once a bundle is trimmed. */
  private Version startVersion = FixedVersion.EMPTY;

  BulkMerge(Document document, Transaction fork, List<EncodedComposition> compositions) {
    this.document = document;
    this.fork = fork;
    pending = () -> compositions;
  }

  /**
   * Call it before {@link #mergeBlocks}. It divides the compositions into consecutive bundles with
   * {@code sizes} members, and has those trimmed of which the document holds most.
   */
  public void enableTrimming(List<Integer> sizes) {
    bundleSizes = fork.header.isComplete() ? sizes : List.of();
  }

  /**
   * After {@link #mergeBlocks}, returns a composition of only those edits that the bundle at {@code
   * index} has added, or null. It depends on the earlier bundles and {@link #getStartVersion}.
   */
  public @Nullable EncodedComposition findTrimmed(int index) {
    return trimmedByIndex.get(index);
  }

  /** Returns the version of the document at the start, or an empty one if nothing is trimmed. */
  public Version getStartVersion() {
    return startVersion;
  }

  /** Validates, transforms and applies all steps. Throws as {@link Document#merge} does. */
  public void mergeBlocks() {
    mergeBlocks(
        merge -> {
          merge.listPreparationTasks().forEach(Runnable::run);
          merge.applyBlocks(merge::decodeBlock);
        });
  }

  /**
   * As {@link #mergeBlocks()}; {@code runner} prepares, decodes and applies the blocks of each
   * group of compositions.
   */
  public void mergeBlocks(Consumer<CompositionMerge> runner) {
    List<EncodedComposition> compositions = pending.get();
    fork.nodes.minimizeCache();
    fork.records.startScan();
    int mergedCount = bundleSizes.isEmpty() ? 0 : trimBundles(compositions, runner);
    bundleSizes = List.of();
    mergeGroups(compositions.subList(mergedCount, compositions.size()), null, runner);
    fork.nodes.evictAllNodes();
  }

  /** Merges {@code compositions} up to the last bundle that it trims, and returns their number. */
  private int trimBundles(
      List<EncodedComposition> compositions, Consumer<CompositionMerge> runner) {
    Version start = fork.header.version.copy(fork.header.sites);
    int siteCount = start.countSites();
    Long2IntMap reached = new Long2IntOpenHashMap();
    int mergedCount = 0;
    for (int index = 0, end = 0; index < bundleSizes.size(); index++) {
      int first = end;
      end += bundleSizes.get(index);
      List<EncodedComposition> bundle = compositions.subList(first, end);
      long gainedCount = 0;
      for (EncodedComposition member : bundle) {
        for (EncodedComposition.Site site : member.getSites()) {
          int counter = Math.max(reached.get(site.id()), start.getCounter(site.id()));
          gainedCount += Math.max(0, site.to() - counter);
          reached.put(site.id(), Math.max(counter, site.to()));
        }
      }
      if (CompositionTrimmer.isWorthTrimming(bundle, gainedCount, siteCount)) {
        mergeGroups(compositions.subList(mergedCount, first), null, runner);
        CompositionTrimmer trimmer = new CompositionTrimmer(fork, bundle);
        mergeGroups(bundle, trimmer, runner);
        trimmedByIndex.put(index, trimmer.encodeResult());
        mergedCount = end;
      }
    }
    if (mergedCount > 0) {
      startVersion = FixedVersion.copyOf(start);
    }
    return mergedCount;
  }

  private void mergeGroups(
      List<EncodedComposition> compositions,
      @Nullable CompositionTrimmer trimmer,
      Consumer<CompositionMerge> runner) {
    for (List<EncodedComposition> group : CompositionGroups.divideCompositions(compositions)) {
      runner.accept(new CompositionMerge(fork, group, trimmer));
    }
  }

  /**
   * Call it on the document's thread after {@link #mergeBlocks}. If the fork lacks {@code minCount}
   * or more edits of the document, has a further {@link #mergeBlocks} merge them, and returns true.
   * {@link #commit} would otherwise block that thread for them.
   */
  public boolean addRecentEdits(int minCount) {
    List<Edit> edits = document.listEditsSinceFork(fork);
    if (edits.size() < minCount || !document.isComplete()) {
      return false;
    }
    fork.header.sites.extendView(document.getNodes().sites);
    pending = () -> List.of(Composer.composeEdits(edits));
    return true;
  }

  /** Does all work on the document's thread. A failure changes nothing. */
  public void mergeAndCommit() {
    try {
      mergeBlocks();
      commit();
    } finally {
      abort();
    }
  }

  /** Shows the result, with the edits that the document has got meanwhile. It is atomic. */
  public void commit() {
    document.adoptFork(fork);
  }

  /** Discards the result, unless it is committed. */
  public void abort() {
    document.closeFork();
  }
}
