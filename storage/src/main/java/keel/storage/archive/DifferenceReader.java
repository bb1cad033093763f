package keel.storage.archive;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Version;
import keel.core.codec.EncodedComposition;
import keel.storage.CompositionPolicy;
import keel.storage.StorageException;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.CompositionCodec;
import keel.storage.composition.KeptComposition;
import keel.storage.disk.Disk;
import keel.storage.segment.EditSegment;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Reads a set of edits in the forms that cost least to send, in stored order, which is causal.
 * Where the next edit is in a kept composition of which the receiver lacks most, that is sent.
 * Other edits are composed on demand, unless they are few. The steps grow, since the receiver is
 * idle until one has arrived, and a larger one takes fewer bytes for each edit.
 *
 * <p>Invariant: the number of steps follows from the bytes and edits of the set, however many
 * compositions brought them to this peer. Used by one worker at a time.
 */
public final class DifferenceReader {
  /** A kept composition is sent if the receiver lacks at least this share of it. */
  private static final double MIN_MISSING_SHARE = 0.75;

  /** A smaller one joins its neighbours, since each merge and each gap has a fixed cost. */
  private static final int MIN_SEPARATE_BYTES = 32 << 10;

  /** The same for a received one, which is usually the backlog of one laptop among many. */
  private static final int MIN_SEPARATE_RECEIVED_BYTES = 192 << 10;

  /** A step may be this many times as large as all before it. */
  private static final int MAX_GROWTH = 2;

  private static final int EDIT_BYTES_PER_COMPOSED_BYTE = 6;

  private static final int MAX_RUN_BYTES = 256 << 10;

  private record Candidate(
      KeptComposition kept, SiteRanges ranges, KeptComposition.Summary summary) {}

  private final Disk disk;
  private final CompositionPolicy policy;
  private final HistoryReader edits;
  private final SiteRanges requested;
  private final Version requestedEnd;

  /** The requested edits that are in no step of {@link #planNext} yet. */
  private final SiteRanges unsent;

  private final List<KeptComposition> keptCompositions;

  /** The compositions of the examined segment that are worth sending, the largest first. */
  private final List<Candidate> candidates = new ArrayList<>();

  private final ArrayDeque<Supplier<Difference>> plannedSteps = new ArrayDeque<>();

  /** The edits that the last batch has read, and that start the next. */
  private List<Edit> carriedRun = new ArrayList<>();

  private @Nullable EditSegment examinedSegment;
  private boolean hasSentComposition;
  private long readBytes;
  private long unsentCounterCount;
  private @Nullable Supplier<EncodedComposition> state;

  /**
   * {@code state}, if it is given, is sent first, and covers each gap that {@code kept} does not.
   */
  DifferenceReader(
      Disk disk,
      CompositionPolicy policy,
      List<EditSegment> segments,
      List<KeptComposition> kept,
      SiteRanges requested,
      @Nullable Supplier<EncodedComposition> state) {
    this.disk = disk;
    this.policy = policy;
    this.requested = requested;
    this.state = state;
    requestedEnd = requested.toEditRange().to();
    unsent = SiteRanges.decode(requested.encode());
    unsentCounterCount = unsent.countCounters();
    edits = new HistoryReader(disk, segments, SiteRanges.decode(requested.encode()));
    keptCompositions = new ArrayList<>(kept);
  }

  /** Returns the next step, or null at the end. */
  public @Nullable Difference readNext() throws IOException {
    Supplier<Difference> step = planNext();
    return step == null ? null : step.get();
  }

  /**
   * As {@link #readNext}, but leaves the composing to the result. Any thread may call that once,
   * while this reader goes on.
   */
  public @Nullable Supplier<Difference> planNext() throws IOException {
    return planNext(true);
  }

  /** As {@link #readNext}, but stored edits stay edits, except a few between two gaps. */
  public @Nullable Difference readNextForLag() throws IOException {
    Supplier<Difference> step = planNext(false);
    return step == null ? null : step.get();
  }

  private @Nullable Supplier<Difference> planNext(boolean mayCompose) throws IOException {
    if (state != null) {
      Difference.Composition whole = CompositionCodec.compress(state.get());
      state = null;
      skipEdits(SiteRanges.of(whole.range()));
      return () -> whole;
    }
    if (plannedSteps.isEmpty()) {
      planBatch(new Batch(mayCompose));
    }
    return plannedSteps.poll();
  }

  private void planBatch(Batch batch) throws IOException {
    while (!batch.isFull()) {
      Edit edit = edits.peekEdit();
      if (edits.isAtEnd()) {
        break;
      }
      Difference.Composition composition =
          edit == null ? readGap() : batch.mayCompose ? readCandidate(edit) : null;
      if (composition != null) {
        if (!batch.tryAddComposition(composition, edit == null)) {
          batch.precedesComposition = true;
          break;
        }
        skipEdits(SiteRanges.of(composition.range()));
      } else if (batch.tryAddEdit(Objects.requireNonNull(edit))) {
        var _ = unsent.removeIfNext(edits.takeEdit());
        unsentCounterCount -= edit.lastCounter() - edit.firstCounter() + 1;
      } else {
        break;
      }
    }
    readBytes += batch.byteCount;
    batch.planSteps();
  }

  private void skipEdits(SiteRanges ranges) {
    unsentCounterCount -= unsent.countOverlap(ranges.encode());
    unsent.removePrefixes(ranges);
    edits.skipEdits(ranges);
  }

  private long getMaxBatchBytes() {
    return Math.clamp(MAX_GROWTH * readBytes, policy.maxEditBytes() / 3, policy.maxEditBytes());
  }

  /** As {@link #readNext}, but stored edits stay edits, and a gap is the composition that came. */
  public @Nullable Difference readNextAsStored() throws IOException {
    if (state != null) {
      return readNext();
    }
    List<Edit> run = new ArrayList<>();
    long byteCount = 0;
    for (Edit edit = edits.peekEdit(); edit != null; edit = edits.peekEdit()) {
      byteCount += edit.bytes().length;
      if (!run.isEmpty() && byteCount > MAX_RUN_BYTES) {
        break;
      }
      run.add(edits.takeEdit());
    }
    if (!run.isEmpty()) {
      return new Difference.Edits(run);
    }
    if (edits.isAtEnd()) {
      return null;
    }
    Difference.Composition received = readGap();
    edits.skipEdits(SiteRanges.of(received.range()));
    return received;
  }

  /** Returns the composition that left the gap at which the edits have stopped. */
  private Difference.Composition readGap() throws IOException {
    Checkpoint.Gap gap = ((GapSegment) edits.getSegment()).gap();
    for (KeptComposition kept : keptCompositions) {
      Difference.Composition composition = kept.readForGap(disk, gap);
      if (composition != null) {
        return composition;
      }
    }
    throw new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "the composition after log " + gap.sequence() + " is no longer stored");
  }

  /** Returns the largest candidate with {@code edit} that the growth allows, or the smallest. */
  private Difference.@Nullable Composition readCandidate(Edit edit) throws IOException {
    examineSegment(edits.getSegment());
    while (true) {
      Candidate chosen = null;
      for (Iterator<Candidate> rest = candidates.iterator(); rest.hasNext(); ) {
        Candidate candidate = rest.next();
        if (!candidate.ranges.contains(edit)) {
          continue;
        }
        if (!isSendable(candidate.summary)) {
          rest.remove();
        } else if (chosen == null
            || (long) EDIT_BYTES_PER_COMPOSED_BYTE * chosen.summary.byteCount()
                > MAX_GROWTH * readBytes) {
          chosen = candidate;
        }
      }
      if (chosen == null) {
        return null;
      }
      Difference.Composition composition = chosen.kept.read(disk);
      if (composition != null && composition.editCount() == chosen.summary.editCount()) {
        return composition;
      }
      candidates.remove(chosen);
    }
  }

  /**
   * The receiver could not combine a composition with a step that it overlaps. If it holds a part
   * of a large one, composing up to the next small one costs it fewer bytes and less idle time.
   */
  private boolean isSendable(KeptComposition.Summary summary) {
    long unsentCount = unsent.countOverlap(summary.ranges());
    return unsentCount == summary.counterCount()
        || (unsentCount == requested.countOverlap(summary.ranges())
            && (long) EDIT_BYTES_PER_COMPOSED_BYTE * summary.byteCount()
                <= Math.max(policy.maxEditBytes() / 2, MAX_GROWTH * readBytes));
  }

  @SuppressWarnings("ReferenceEquality")
  private void examineSegment(EditSegment segment) throws IOException {
    if (segment == examinedSegment) {
      return;
    }
    examinedSegment = segment;
    candidates.clear();
    for (KeptComposition kept : keptCompositions) {
      KeptComposition.Summary summary =
          kept.overlapsLogs(segment.first().sequence(), segment.last().sequence())
              ? kept.readSummary(disk)
              : null;
      if (summary != null
          && summary.editCount() >= policy.minEditCount()
          && requested.countOverlap(summary.ranges())
              >= MIN_MISSING_SHARE * summary.counterCount()) {
        SiteRanges ranges = SiteRanges.decode(summary.ranges());
        // An edit beyond the request may depend on an earlier one that is not requested either.
        if (ranges.isCoveredBy(requestedEnd)) {
          candidates.add(new Candidate(kept, ranges, summary));
        }
      }
    }
    candidates.sort(Comparator.comparingInt(candidate -> -candidate.summary.editCount()));
  }

  /**
   * Consecutive edits and small compositions, or one large one of either, which become one step.
   * Live edits at its start and end become steps of their own.
   */
  private final class Batch {
    private final boolean mayCompose;

    /** The parts before {@link #run}, except {@link #firstRun}. */
    private final List<Consumer<DifferenceCombiner>> parts = new ArrayList<>();

    /** The edits before the first composition. */
    private List<Edit> firstRun = List.of();

    /** The edits after the last composition. */
    private List<Edit> run;

    private long byteCount;
    private final long startCounterCount = unsentCounterCount;
    private boolean hasSeparatePart;

    /** Whether the stored edits so far are worth composing by themselves. */
    private boolean hasBacklog;

    /** Edits between two compositions would keep the receiver from merging those in one pass. */
    boolean precedesComposition;

    Batch(boolean mayCompose) {
      this.mayCompose = mayCompose;
      run = carriedRun;
      carriedRun = new ArrayList<>();
      byteCount = run.stream().mapToLong(edit -> edit.bytes().length).sum();
    }

    /** A step takes a small rest too, which would cost every peer a composition of its own. */
    boolean isFull() {
      if (!mayCompose && parts.isEmpty()) {
        return hasSeparatePart || byteCount >= MAX_RUN_BYTES;
      }
      return hasSeparatePart
          || (!mayCompose && run.size() >= policy.minEditCount())
          || (byteCount >= getMaxBatchBytes()
              && (2 * unsentCounterCount > startCounterCount - unsentCounterCount
                  || byteCount >= 2 * getMaxBatchBytes()));
    }

    private boolean isEmpty() {
      return parts.isEmpty() && run.isEmpty();
    }

    boolean tryAddEdit(Edit edit) {
      boolean isSentAlone = policy.isSentAlone(edit);
      if (isSentAlone && !isEmpty()) {
        return false;
      }
      run.add(edit);
      byteCount += edit.bytes().length;
      hasSeparatePart = isSentAlone;
      return true;
    }

    /** Adds those members of {@code bundle} of which the receiver lacks an edit. */
    boolean tryAddComposition(Difference.Composition bundle, boolean fillsGap) {
      List<Difference.Composition> members = new ArrayList<>();
      SiteRanges added = new SiteRanges();
      for (Difference.Composition member : CompositionBundle.splitMembers(bundle)) {
        SiteRanges ranges = SiteRanges.of(member.range());
        if (unsent.countOverlap(ranges.encode()) > 0) {
          members.add(member);
          ranges.forEachRange(added::includeRange);
        }
      }
      long composedBytes = members.stream().mapToLong(member -> member.bytes().length).sum();
      long editBytes = EDIT_BYTES_PER_COMPOSED_BYTE * composedBytes;
      boolean isInOnlyStep =
          readBytes == 0
              && (double) editBytes * (double) startCounterCount
                  <= (double) added.countCounters() * policy.maxEditBytes() / 2;
      boolean isSentAlone =
          bundle.editCount() == 0
              || (composedBytes >= (fillsGap ? MIN_SEPARATE_RECEIVED_BYTES : MIN_SEPARATE_BYTES)
                  && !isInOnlyStep);
      if (isSentAlone && !isEmpty()) {
        return false;
      }
      endRun();
      for (Difference.Composition member : members) {
        SiteRanges ranges = SiteRanges.of(member.range());
        // Composing one that the receiver mostly holds would widen it at every hop.
        boolean isMostlyHeld =
            requested.countOverlap(ranges.encode()) < MIN_MISSING_SHARE * ranges.countCounters();
        parts.add(
            isMostlyHeld
                ? combiner -> combiner.addMember(member)
                : combiner -> combiner.addComposition(member));
      }
      byteCount += editBytes;
      hasBacklog |= !fillsGap;
      hasSeparatePart = isSentAlone;
      return true;
    }

    private void endRun() {
      if (!run.isEmpty()) {
        hasBacklog |= policy.isBacklog(run);
        List<Edit> ended = run;
        if (parts.isEmpty()) {
          firstRun = ended;
        } else {
          parts.add(combiner -> combiner.addEdits(ended));
        }
        run = new ArrayList<>();
      }
    }

    /**
     * Adds the steps to {@link #plannedSteps}. If live edits joined an adjacent composition, each
     * hop would make a new one of newer edits, and the peers would never return to edits.
     */
    void planSteps() {
      boolean composesEnds =
          mayCompose
              && (hasSentComposition
                  || isFull()
                  || hasBacklog
                  || (!run.isEmpty() && policy.isBacklog(run)));
      if (parts.isEmpty()) {
        if (composesEnds && (precedesComposition || run.size() >= policy.minEditCount())) {
          planComposition(List.of(), run);
        } else {
          planEdits(run);
        }
      } else if (composesEnds) {
        planComposition(firstRun, run);
      } else {
        planEdits(firstRun);
        planComposition(List.of(), precedesComposition ? run : List.of());
        if (precedesComposition) {
          return;
        }
        if (mayCompose) {
          planEdits(run);
        } else {
          carriedRun = run;
        }
      }
    }

    private void planEdits(List<Edit> stored) {
      if (!stored.isEmpty()) {
        plannedSteps.add(() -> new Difference.Edits(stored));
      }
    }

    private void planComposition(List<Edit> before, List<Edit> after) {
      if (before.isEmpty() && parts.isEmpty() && after.isEmpty()) {
        return;
      }
      hasSentComposition = true;
      plannedSteps.add(
          () -> {
            DifferenceCombiner combiner = new DifferenceCombiner();
            combiner.addEdits(before);
            parts.forEach(part -> part.accept(combiner));
            combiner.addEdits(after);
            return combiner.combineParts();
          });
    }
  }
}
