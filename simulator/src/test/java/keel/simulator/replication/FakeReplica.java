package keel.simulator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Difference.Composition;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Hashes;
import keel.core.HistoryPart;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.replication.Replica;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.EditCodec;

/**
 * A replica that is only a list of edits, and checks causal order at every delivery. A composition
 * is its range, and filler bytes of a third of the size of its edits' bodies.
 */
final class FakeReplica implements Replica {
  long shownHashError;
  int shownHashCount;
  BooleanSupplier isShownHashCancelled;

  /** If set, the result of each hash of the shown content. */
  CompletableFuture<Long> heldShownHash;

  private static final int CHUNK_BYTES = 2000;
  private static final int MEMORY_AREA_CHUNK_COUNT = 40;
  private static final int COMPOSITION_BYTES = 256 << 10;
  private static final int EDIT_HEADER_BYTES = 14;
  private static final byte[] INVALID_BYTES = new byte[16];

  /** Fewer edits travel as they are, and leave no gap in the history. */
  private static final int MIN_COMPOSED_EDIT_COUNT = 100;

  /** Every edit that is reflected, in causal order. */
  final List<Edit> edits = new ArrayList<>();

  /** If set, {@link #mergeEdits} only adds to it, as in a burst of typing. */
  List<Edit> deferredEdits;

  final Counters version = new Counters();
  SimulatedPeer peer;
  boolean hasManual;
  boolean isSalvagingHistory;
  boolean isSyncing = true;
  boolean isDiskFull;
  boolean servesInvalidCompositions;
  boolean isHistoryWritable = true;
  boolean recordsDependencies = true;
  int chunkBytes = CHUNK_BYTES;
  long treeHashOffset;
  int installedCheckpointCount;
  int encodedChunkCount;
  int servedStateCount;
  int startedCompositionCount;

  /** Unlike with {@link #isDiskFull}, a merge fails only after its work. */
  boolean failsToLogCompositions;

  int historyReaderCount;
  int storedChunkCount;

  /** The time that a worker takes for each edit of a composition, to build it and to merge it. */
  int composeMicros;

  int mergeMicros;

  private final int deviceId;

  private final MadeEdits madeEdits;

  private final Map<Long, CheckpointSource> checkpoints = new HashMap<>();
  private final List<EditRange> gaps = new ArrayList<>();

  /** The merged compositions, by the index in {@link #edits} of each edit that they brought. */
  private final List<Composition> origins = new ArrayList<>();

  private final BitSet unstored = new BitSet();
  final Set<Long> localSites = new HashSet<>();
  private int authoredIndex;
  private long digest;

  FakeReplica(int deviceId, MadeEdits madeEdits) {
    this.deviceId = deviceId;
    this.madeEdits = madeEdits;
  }

  static Edit encodeEdit(long site, int firstCounter, int idCount, byte[] body) {
    ByteWriter writer = new ByteWriter(body.length + 32);
    writer.writeLong(site);
    writer.writeVarint(firstCounter);
    writer.writeVarint(idCount - 1);
    writer.writeVarint(1000);
    writer.writeSignedVarint(0);
    if (firstCounter == 1) {
      writer.writeVarint(0);
    }
    writer.writeString("");
    writer.writeBytes(body);
    return Edit.parse(writer.toByteArray());
  }

  Edit createEdit(long site, int idCount, byte[] body) {
    localSites.add(site);
    Edit edit = encodeEdit(site, version.getCounter(site) + 1, idCount, body);
    List<Edit> received =
        edits.subList(recordsDependencies ? authoredIndex : edits.size(), edits.size());
    madeEdits.addEdit(edit, List.copyOf(received));
    applyEdit(edit, null);
    authoredIndex = edits.size();
    return edit;
  }

  private void applyEdit(Edit edit, Composition origin) {
    MadeEdits.Made made = madeEdits.findEdit(edit.getId());
    if (made == null || !made.edit().equals(edit)) {
      throw new MalformedDataException("nobody made " + edit);
    }
    if (edit.firstCounter() != version.getCounter(edit.site()) + 1) {
      throw new AssertionError(edit + " is not the next of its site");
    }
    for (Edit dependency : made.dependencies()) {
      if (!version.contains(dependency.getId())) {
        throw new AssertionError(edit + " was delivered before " + dependency);
      }
    }
    edits.add(made.edit());
    origins.add(origin);
    version.setCounter(edit.site(), edit.lastCounter());
    digest += Hashes.combine(edit.site(), edit.lastCounter());
  }

  @Override
  public boolean hasManual() {
    return hasManual;
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public Version getRequiredVersion() {
    return new Counters();
  }

  @Override
  public boolean isSalvagingHistory() {
    return isSalvagingHistory;
  }

  @Override
  public long findLocalStartMillis(long site) {
    return localSites.contains(site) ? 0 : -1;
  }

  @Override
  public int getDeviceId() {
    return deviceId;
  }

  @Override
  public int getDurableCounter(long site) {
    return isSyncing ? version.getCounter(site) : 0;
  }

  @Override
  public Version getSendableVersion() {
    return version;
  }

  @Override
  public long getVersionDigest() {
    return digest;
  }

  @Override
  public int getNodeCount() {
    return 0;
  }

  @Override
  public CompletableFuture<Long> hashShownContent(BooleanSupplier isCancelled) {
    shownHashCount++;
    isShownHashCancelled = isCancelled;
    return heldShownHash != null
        ? heldShownHash
        : CompletableFuture.completedFuture(getVersionDigest() + shownHashError);
  }

  @Override
  public long getTreeHash() {
    return digest + treeHashOffset;
  }

  @Override
  public void mergeEdits(List<Edit> remoteEdits) {
    requireSpace();
    remoteEdits.forEach(deferredEdits != null ? deferredEdits::add : edit -> applyEdit(edit, null));
  }

  private void requireSpace() {
    if (isDiskFull) {
      throw new UncheckedIOException(new IOException("no space left on device"));
    }
  }

  @Override
  public CompletableFuture<Void> mergeLargeEdit(Edit edit) {
    return enqueueMerge(
        0,
        () -> {
          if (!version.contains(edit.getId())) {
            applyEdit(edit, null);
          }
          peer.replicator.onDocumentReplaced();
        });
  }

  @Override
  public CompletableFuture<Void> mergeComposition(Composition composition, Version published) {
    startedCompositionCount++;
    return enqueueMerge(
        10_000 + (long) mergeMicros * composition.editCount(),
        () -> {
          if (Arrays.equals(composition.bytes(), INVALID_BYTES)) {
            throw new MalformedDataException("invalid composition");
          }
          if (failsToLogCompositions) {
            throw new UncheckedIOException(new IOException("no space left on device"));
          }
          gainEdits(madeEdits.listEdits(composition.range()), composition);
        });
  }

  private CompletableFuture<Void> enqueueMerge(long durationMicros, Runnable merge) {
    requireSpace();
    SimulatedPeer process = peer;
    process.lastMerge =
        (process.lastMerge.isDone() ? completedFuture(null) : process.lastMerge)
            .thenRunAsync(merge, task -> process.scheduleMicros(task, durationMicros));
    // A future would turn a violation of causal order into a warning.
    var _ =
        process.lastMerge.exceptionally(
            failure -> {
              if (failure.getCause() instanceof AssertionError violation) {
                process.execute(
                    () -> {
                      throw violation;
                    });
              }
              return null;
            });
    return process.lastMerge;
  }

  /** Applies those of {@code received} that are new, without their history. */
  private void gainEdits(List<Edit> received, Composition origin) {
    List<Edit> gained = received.stream().filter(edit -> !version.contains(edit.getId())).toList();

    gained.forEach(edit -> applyEdit(edit, origin));
    if (!gained.isEmpty()) {
      gained.forEach(edit -> unstored.set(madeEdits.findEdit(edit.getId()).index()));
      gaps.add(EditRanges.computeRange(new Difference.Edits(gained)));
    }
    peer.replicator.onDocumentReplaced();
  }

  private static boolean isInRange(Edit edit, EditRange range) {
    return edit.lastCounter() <= range.to().getCounter(edit.site())
        && edit.lastCounter() > range.from().getCounter(edit.site());
  }

  private boolean isStored(Edit edit) {
    return gaps.isEmpty() || !unstored.get(madeEdits.findEdit(edit.getId()).index());
  }

  @Override
  public DifferenceReader openDifferenceReader(
      EditRange range, boolean maySendState, boolean mayCompose) {
    LinkedHashSet<Difference> plan = new LinkedHashSet<>();
    Set<Difference> relayed = new HashSet<>();
    List<Edit> run = new ArrayList<>();
    for (int index = findFirstIndex(range); index < edits.size(); index++) {
      Edit edit = edits.get(index);
      if (!isInRange(edit, range)) {
        continue;
      }
      if (origins.get(index) != null) {
        composeRun(run, plan, mayCompose);
        plan.add(origins.get(index));
        relayed.add(origins.get(index));
      } else if (isStored(edit)) {
        run.add(edit);
      } else if (maySendState) {
        servedStateCount++;
        composeRun(run, plan, mayCompose);
        plan.add(compose(edits));
        break;
      } else {
        return null;
      }
    }
    composeRun(run, plan, mayCompose);
    return () -> {
      Difference next = plan.isEmpty() ? null : plan.removeFirst();
      CompletableFuture<Difference> result = new CompletableFuture<>();
      peer.scheduleMicros(
          () ->
              result.complete(
                  servesInvalidCompositions && next instanceof Composition valid
                      ? new Composition(valid.range(), valid.editCount(), INVALID_BYTES)
                      : next),
          next == null || relayed.contains(next) ? 0 : (long) composeMicros * next.editCount());
      return result;
    };
  }

  private static void composeRun(List<Edit> run, Set<Difference> plan, boolean mayCompose) {
    for (Iterator<Edit> iterator = run.iterator(); iterator.hasNext(); ) {
      List<Edit> taken = takeEdits(iterator, 4 * COMPOSITION_BYTES);
      plan.add(
          !mayCompose || taken.size() < MIN_COMPOSED_EDIT_COUNT
              ? new Difference.Edits(taken)
              : compose(taken));
    }
    run.clear();
  }

  private static Composition compose(List<Edit> composed) {
    EditRange range = EditRanges.computeRange(new Difference.Edits(composed));
    long bodyBytes = EditCodec.sumBytes(composed) - (long) EDIT_HEADER_BYTES * composed.size();
    byte[] bytes = new byte[1 + (int) bodyBytes / 3];
    new SplittableRandom(range.to().getDigest() - range.from().getDigest()).nextBytes(bytes);
    return new Composition(range, composed.size(), bytes);
  }

  @Override
  public HistoryReader openHistoryReader(EditRange range) {
    historyReaderCount++;
    if (gaps.stream().noneMatch(gap -> overlaps(gap, range))) {
      Iterator<Edit> iterator = madeEdits.listEdits(range).iterator();
      return maxBytes ->
          CompletableFuture.supplyAsync(
              () -> new HistoryPart(new Counters(), takeEdits(iterator, maxBytes)), getWorker());
    }
    ArrayDeque<Edit> remaining =
        new ArrayDeque<>(edits.subList(findFirstIndex(range), edits.size()));
    remaining.removeIf(edit -> !isInRange(edit, range));
    return remaining.stream().noneMatch(this::isStored)
        ? null
        : maxBytes ->
            CompletableFuture.supplyAsync(() -> takePart(remaining, maxBytes), getWorker());
  }

  private HistoryPart takePart(ArrayDeque<Edit> remaining, int maxBytes) {
    Counters missing = new Counters();
    while (!remaining.isEmpty() && !isStored(remaining.element())) {
      missing.setCounter(remaining.element().site(), remaining.remove().lastCounter());
    }
    List<Edit> taken = takeEdits(remaining.stream().takeWhile(this::isStored).iterator(), maxBytes);
    taken.forEach(_ -> remaining.remove());
    return new HistoryPart(missing, taken);
  }

  @Override
  public CompletableFuture<Void> splitHistoryGaps(HistoryPart part) {
    Version missing = part.missing();
    for (EditRange gap : listHistoryGaps()) {
      if (!isInRange(part.edits().getFirst(), gap)) {
        continue;
      }
      Counters end = new Counters();
      gap.to()
          .forEachSite((site, to) -> end.setCounter(site, Math.min(to, missing.getCounter(site))));
      gaps.add(gaps.indexOf(gap), EditRanges.subtract(end, gap.from()));
      end.forEachSite(((Counters) gap.from())::raiseCounter);
    }
    gaps.removeIf(gap -> EditRanges.countIds(gap) == 0);
    return completedFuture(null);
  }

  private static boolean overlaps(EditRange first, EditRange second) {
    boolean[] result = {false};
    first
        .to()
        .forEachSite(
            (site, counter) ->
                result[0] |=
                    Math.min(counter, second.to().getCounter(site))
                        > Math.max(first.from().getCounter(site), second.from().getCounter(site)));
    return result[0];
  }

  private int findFirstIndex(EditRange range) {
    int index = edits.size();
    for (long idCount = EditRanges.countIds(range); index > 0 && idCount > 0; ) {
      Edit edit = edits.get(--index);
      idCount -= isInRange(edit, range) ? edit.lastCounter() - edit.firstCounter() + 1 : 0;
    }
    return index;
  }

  private static List<Edit> takeEdits(Iterator<Edit> iterator, int maxBytes) {
    List<Edit> taken = new ArrayList<>();
    for (int byteCount = 0; byteCount < maxBytes && iterator.hasNext(); ) {
      taken.add(iterator.next());
      byteCount += taken.getLast().bytes().length;
    }
    return taken;
  }

  /** Makes all gaps one, as if their edits had come in one composition. */
  void combineGaps() {
    EditRange combined =
        EditRanges.computeRange(
            new Difference.Edits(edits.stream().filter(edit -> !isStored(edit)).toList()));
    gaps.clear();
    gaps.add(combined);
    peer.replicator.onDocumentReplaced();
  }

  @Override
  public List<EditRange> listHistoryGaps() {
    return List.copyOf(gaps);
  }

  @Override
  public CompletableFuture<Void> appendHistory(List<Edit> history) {
    if (!isHistoryWritable) {
      return CompletableFuture.failedFuture(new IOException("no space left on device"));
    }
    List<EditRange> filled =
        gaps.stream().filter(gap -> isInRange(history.getLast(), gap)).toList();
    for (Edit edit : history) {
      unstored.clear(madeEdits.findEdit(edit.getId()).index());
      for (EditRange gap : filled) {
        if (isInRange(edit, gap)
            && ((Counters) gap.from()).setCounter(edit.site(), edit.lastCounter()) + 1
                != edit.firstCounter()) {
          peer.execute(
              () -> {
                throw new AssertionError(edit + " is not the next of its site in the gap");
              });
        }
      }
    }
    gaps.removeIf(gap -> EditRanges.countIds(gap) == 0);
    return completedFuture(null);
  }

  /**
   * The live chunks are a 0 and edits, or a 3 and the digest of such a chunk; then come one-byte
   * chunks: 1, and last 2.
   */
  @Override
  public CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId) {

    long id = Hashes.combine(deviceId, digest) >>> 1;
    return completedFuture(
        checkpoints.containsKey(resumedId)
            ? checkpoints.get(resumedId)
            : checkpoints.computeIfAbsent(id, this::createCheckpoint));
  }

  private CheckpointSource createCheckpoint(long id) {
    List<byte[]> chunks = new ArrayList<>();
    for (Iterator<Edit> iterator = edits.iterator(); iterator.hasNext(); ) {
      ByteWriter writer = new ByteWriter(chunkBytes);
      writer.writeByte(0);
      writer.writeBytes(new EditCodec().encodeEdits(takeEdits(iterator, chunkBytes)));
      chunks.add(writer.toByteArray());
    }
    return new CheckpointSource() {
      @Override
      public int getLiveChunkCount() {
        return chunks.size();
      }

      @Override
      public long getId() {
        return id;
      }

      @Override
      public int getChunkCount() {
        return chunks.size() + MEMORY_AREA_CHUNK_COUNT + 1;
      }

      @Override
      public CompletableFuture<byte[]> readChunk(int index, LongSet retainedDigests) {
        encodedChunkCount++;
        byte kind = (byte) (index == getChunkCount() - 1 ? 2 : 1);
        byte[] bytes = index < chunks.size() ? chunks.get(index) : new byte[] {kind};
        long digest = computeChunkDigest(bytes);
        byte[] sent =
            retainedDigests.contains(digest)
                ? ByteBuffer.allocate(9).put((byte) 3).putLong(digest).array()
                : bytes;
        return CompletableFuture.supplyAsync(() -> sent, getWorker());
      }
    };
  }

  private static long computeChunkDigest(byte[] chunk) {
    long digest = 0;
    for (byte value : chunk) {
      digest = Hashes.combine(digest, value);
    }
    return digest;
  }

  @Override
  public CheckpointSink openCheckpointSink() {
    List<Edit> received = new ArrayList<>();
    Long2ObjectMap<byte[]> chunksByDigest = new Long2ObjectOpenHashMap<>();
    return new CheckpointSink() {
      @Override
      public CompletableFuture<Boolean> acceptChunk(byte[] sent) {
        if (isDiskFull && sent[0] == 2) {
          return CompletableFuture.failedFuture(new IllegalStateException("no space left"));
        }
        boolean isRetained = sent[0] == 3;
        byte[] chunk = isRetained ? chunksByDigest.get(ByteBuffer.wrap(sent).getLong(1)) : sent;
        storedChunkCount += isRetained ? 0 : 1;
        if (chunk[0] == 0) {
          chunksByDigest.put(computeChunkDigest(chunk), chunk);
          received.addAll(new EditCodec().decodeEdits(Arrays.copyOfRange(chunk, 1, chunk.length)));
        } else if (chunk[0] == 2) {
          hasManual = true;
          installedCheckpointCount++;
          gainEdits(received, null);
        }
        return completedFuture(chunk[0] == 2);
      }

      @Override
      public LongSet listRetainedDigests() {
        return new LongOpenHashSet(chunksByDigest.keySet());
      }

      @Override
      public void restartTransfer() {
        received.clear();
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Executor getWorker() {
    return task -> peer.schedule(task, 1);
  }
}
