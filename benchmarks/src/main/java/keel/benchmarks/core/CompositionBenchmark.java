package keel.benchmarks.core;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Gatherers;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.BulkMerge;
import keel.core.document.Document;
import keel.storage.composition.BlockPipeline;
import keel.storage.composition.CompositionCodec;

/**
 * Measures a catch-up by compositions, without network or log: their size, the time to build them,
 * and the time to merge them. The properties {@code pieceEdits}, {@code batchSize} and {@code
 * rounds} set the edits in each composition, the compositions that are merged together, and the
 * repetitions.
 */
final class CompositionBenchmark {
  /** So many consecutive edits of one site are a laptop's, which composes them by itself. */
  private static final int MIN_LAPTOP_EDIT_COUNT = 1000;

  private CompositionBenchmark() {}

  static void run(MergeFixture fixture) throws IOException {
    List<Edit> edits = fixture.readEdits("remote").stream().map(Edit::parse).toList();
    double[] composeMillis = new double[Integer.getInteger("rounds", 9)];
    double[] mergeMillis = new double[composeMillis.length];

    double[] ownerMillis = new double[composeMillis.length];
    List<byte[]> pieces = List.of();
    long treeHash = 0;

    for (int round = 0; round < composeMillis.length; round++) {
      long startNanos = System.nanoTime();
      pieces = compose(edits);
      composeMillis[round] = measureMillis(startNanos);
      Document document = fixture.openDocument();
      startNanos = System.nanoTime();
      for (List<byte[]> batch :
          pieces.stream()
              .gather(Gatherers.windowFixed(Integer.getInteger("batchSize", 128)))
              .toList()) {
        List<EncodedComposition> compositions =
            batch.stream().map(CompositionCodec::decompress).toList();
        long stageNanos = System.nanoTime();
        BulkMerge merge = document.startBulkMerge(compositions);
        ownerMillis[round] = Math.max(ownerMillis[round], measureMillis(stageNanos));
        merge.mergeBlocks(next -> BlockPipeline.mergeBlocks(next, ForkJoinPool.commonPool()));
        stageNanos = System.nanoTime();
        merge.commit();
        ownerMillis[round] = Math.max(ownerMillis[round], measureMillis(stageNanos));
      }
      mergeMillis[round] = measureMillis(startNanos);
      treeHash = document.getTreeHash();
    }
    Document expected = fixture.openDocument();
    edits.forEach(edit -> expected.integrate(List.of(edit)));
    if (expected.getTreeHash() != treeHash) {
      throw new IllegalStateException("the compositions and their edits gave different trees");
    }
    System.out.printf(
        Locale.ROOT,
        "%d edits in %d compositions of %d bytes, by column %s%n  compose: %s%n  merge: %s%n"
            + "  longest step on the owner thread: %s%n",
        edits.size(),
        pieces.size(),
        pieces.stream().mapToLong(piece -> piece.length).sum(),
        measureColumns(pieces),
        MergeBenchmark.summarizeRounds(composeMillis),
        MergeBenchmark.summarizeRounds(mergeMillis),
        MergeBenchmark.summarizeRounds(ownerMillis));
  }

  static double measureMillis(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static List<byte[]> compose(List<Edit> edits) {
    int maxEditCount = Integer.getInteger("pieceEdits", 15_000);
    List<byte[]> pieces = new ArrayList<>();
    int start = 0;
    int siteStart = 0;
    for (int end = 1; end <= edits.size(); end++) {
      boolean endsSite = end == edits.size() || edits.get(end).site() != edits.get(end - 1).site();
      if (end == edits.size()
          || end - start == maxEditCount
          || (endsSite && end - siteStart >= MIN_LAPTOP_EDIT_COUNT)) {
        pieces.add(
            CompositionCodec.compress(Composer.composeEdits(edits.subList(start, end))).bytes());
        start = end;
      }
      siteStart = endsSite ? end : siteStart;
    }
    return pieces;
  }

  private static Collection<Integer> measureColumns(List<byte[]> pieces) {
    Map<Integer, Integer> sizes = new TreeMap<>();
    for (byte[] piece : pieces) {
      ByteReader reader = new ByteReader(piece);
      for (int column = 0; reader.hasRemaining(); column++) {
        sizes.merge(column, reader.readBytes(reader.readCount()).length, Integer::sum);
      }
    }
    return sizes.values();
  }
}
