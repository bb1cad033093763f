package keel.testkit.checker.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import keel.testkit.checker.history.FaultSchedule;
import keel.testkit.checker.history.History;
import org.jspecify.annotations.Nullable;

/** Runs the load and the observers on threads of their own. One thread calls the public methods. */
public final class Recorder implements AutoCloseable {
  private static final long READY_TIMEOUT_MILLIS = 180_000;
  private static final long FAILURE_DELAY_MILLIS = 100;

  /** The heal itself runs under load; then the load stops, so that exports can be equal. */
  private static final long LOAD_AFTER_HEAL_MILLIS = 1000;

  /** Waiting this long past the limit tells a slow heal from a permanent difference. */
  private static final long HEAL_OVERTIME_MILLIS = 20_000;

  private static final int RACE_SESSION_COUNT = 4;
  private static final double RACES_PER_EDIT = 0.01;
  private static final int PAGE_STEPS_PER_RACE = 3;
  private static final int REPLACEMENT_SESSION_COUNT = 2;
  private static final double REPLACEMENT_STEPS_PER_SECOND = 8;

  /**
   * The rate of new pictures, of reads of pictures, of polls for holders and of chances of a
   * release.
   */
  private static final double PUBLISHING_STEPS_PER_SECOND = 1;

  /**
   * The load.
   *
   * @param peakEditsPerSecond replaces {@code editsPerSecond} while a fault is active
   * @param exportCount the exports that are downloaded after a heal; other peers hash their own
   * @param observerCount the peers whose event streams are recorded; the others merge in batches
   */
  public record Settings(
      double editsPerSecond,
      double peakEditsPerSecond,
      int exportCount,
      int observerCount,
      long healLimitMillis,
      long seed) {}

  @FunctionalInterface
  private interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  private final RunContext context;
  private final Settings settings;
  private final HealAuditor healAuditor;
  private final SplittableRandom random;
  private final LoadGate gate = new LoadGate();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private boolean isPublishing;

  /**
   * Waits until the peers at {@code addresses} agree, and reads the manual. The load is stopped.
   */
  public Recorder(List<String> addresses, String token, FaultSchedule faults, Settings settings)
      throws IOException, InterruptedException {
    this.settings = settings;
    random = new SplittableRandom(settings.seed());
    List<PeerConnection> peers =
        IntStream.range(0, addresses.size())
            .mapToObj(i -> new PeerConnection(i, addresses.get(i), token))
            .toList();
    if (!HealAuditor.awaitSameVersion(peers, System.currentTimeMillis() + READY_TIMEOUT_MILLIS)) {
      for (PeerConnection peer : peers) {
        try {
          peer.getJson("/status");
        } catch (IOException e) {
          throw new IOException(peer + " does not answer: " + e.getMessage(), e);
        }
      }
      throw new IOException("the peers report different versions before the first edit");
    }
    Tokens tokens = new Tokens();
    History history = History.createEmpty(addresses);
    try (PeerConnection.Download export = peers.getFirst().openExport()) {
      InitialManual manual = new InitialManual(export.body(), tokens);
      context =
          new RunContext(
              peers, manual, tokens, new EditSender(history, faults, tokens), faults, history);
    }
    healAuditor = new HealAuditor(context, settings.exportCount());
  }

  public void startLoad() {
    int peerCount = context.peers().size();
    double maxEditsPerSecond = Math.max(settings.editsPerSecond(), settings.peakEditsPerSecond());
    int sessionCount = peerCount * Math.max(2, (int) Math.ceil(maxEditsPerSecond / peerCount / 25));
    for (int index = 0; index < sessionCount; index++) {
      EditingSession session =
          new EditingSession(context, context.peers().get(index % peerCount), random.split());
      startPacedThread(session::runStep, () -> getEditsPerSecond() / sessionCount, random.split());
    }
    double stepsPerSecond =
        Math.max(1, settings.editsPerSecond() * RACES_PER_EDIT / RACE_SESSION_COUNT);
    for (int index = 0; index < RACE_SESSION_COUNT; index++) {
      startPacedThread(
          new RaceSession(context, random.split())::runStep, stepsPerSecond, random.split());
      for (PageSession session :
          List.of(
              new ParagraphSession(context, random.split()),
              new TableSession(context, random.split()))) {
        startPacedThread(session::runStep, PAGE_STEPS_PER_RACE * stepsPerSecond, random.split());
      }
    }
    StreamObserver observer = new StreamObserver(context.history());
    int observerCount = Math.min(settings.observerCount(), peerCount);
    for (int index = 0; index < observerCount; index++) {
      PeerConnection peer = context.peers().get(index * peerCount / observerCount);
      startThread(() -> observer.observeConnection(peer));
    }
    ExportAuditor auditor = new ExportAuditor(context);
    SplittableRandom auditRandom = random.split();
    startThread(() -> auditor.auditPeer(context.samplePeer(auditRandom)));
    gate.openGate();
  }

  /** Adds pictures, releases, replacements and polls for holders, which release 0.1.0 lacks. */
  public void startPublishingLoad() {
    isPublishing = true;
    for (int index = 0; index < REPLACEMENT_SESSION_COUNT; index++) {
      startPacedThread(
          new ReplacementSession(context, random.split())::runStep,
          REPLACEMENT_STEPS_PER_SECOND,
          random.split());
    }
    for (Step write :
        List.<Step>of(
            new PictureSession(context, random.split())::addPicture,
            new ReleaseSession(context, random.split())::issueDuringFault)) {
      startPacedThread(write, PUBLISHING_STEPS_PER_SECOND, random.split());
    }
    // These requests wait for other peers, so they must not hold the gate.
    for (Step read :
        List.<Step>of(
            new PictureSession(context, random.split())::readPicture,
            new HolderAuditor(context, random.split())::auditLatestEdit)) {
      startThread(
          () -> {
            read.runStep();
            Thread.sleep((long) (1000 / PUBLISHING_STEPS_PER_SECOND));
          });
    }
  }

  /**
   * Records all exports after the heal at {@code healMillis}; the load then resumes or stays
   * stopped.
   */
  public History.Heal recordHeal(long healMillis, boolean resumesLoad) throws InterruptedException {
    sleepUntil(healMillis + LOAD_AFTER_HEAL_MILLIS);
    long deadlineMillis = healMillis + settings.healLimitMillis() + HEAL_OVERTIME_MILLIS;
    context.sender().setRetryDeadline(deadlineMillis);
    gate.closeAndDrain();
    context.sender().setRetryDeadline(Long.MAX_VALUE);
    HealAuditor.awaitSameVersion(context.peers(), deadlineMillis);
    History.Heal heal = healAuditor.compareExports(healMillis, resumesLoad ? gate : null);
    System.err.printf(
        "  %d edits so far; %d distinct exports %d ms after the heal, read in %d ms%n",
        context.history().edits().size(),
        heal.peersByDigest().size(),
        heal.exportMillis() - healMillis,
        System.currentTimeMillis() - heal.exportMillis());
    if (isPublishing) {
      new ReleaseSession(context, random.split()).issueWithoutLoad(gate, resumesLoad);
      new PublishingAuditor(context, random.split()).auditPeers(!resumesLoad);
    }
    return heal;
  }

  /** Ends the recording and returns it. */
  public History finishHistory() throws InterruptedException {
    context.sender().setRetryDeadline(0);
    gate.closeAndDrain();
    close();
    for (Thread thread : threads) {
      thread.join();
    }
    if (failure.get() != null) {
      throw new IllegalStateException("a thread of the recorder failed", failure.get());
    }
    context.history().faults().addAll(context.faults().listFaults());
    return context.history();
  }

  public static void sleepUntil(long wallClockMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, wallClockMillis - System.currentTimeMillis()));
  }

  private double getEditsPerSecond() {
    long nowMillis = System.currentTimeMillis();
    return context.faults().hasFault(nowMillis, nowMillis)
        ? settings.peakEditsPerSecond()
        : settings.editsPerSecond();
  }

  private void startPacedThread(Step step, double stepsPerSecond, SplittableRandom random) {
    startPacedThread(step, () -> stepsPerSecond, random);
  }

  /** Steps follow a Poisson process; a session that falls behind makes up at most a second. */
  private void startPacedThread(Step step, DoubleSupplier stepsPerSecond, SplittableRandom random) {
    double[] dueMillis = {System.currentTimeMillis()};
    startThread(
        () -> {
          dueMillis[0] =
              Math.max(dueMillis[0], System.currentTimeMillis() - 1000.0)
                  + random.nextExponential() * 1000 / stepsPerSecond.getAsDouble();
          sleepUntil((long) dueMillis[0]);
          gate.beginStep();
          try {
            step.runStep();
          } finally {
            gate.endStep();
          }
        });
  }

  private void startThread(Step step) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler((_, cause) -> failure.compareAndSet(null, cause))
            .start(() -> repeatUntilInterrupted(step)));
  }

  private static void repeatUntilInterrupted(Step step) {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        try {
          step.runStep();
        } catch (IOException peerIsDown) {
          Thread.sleep(FAILURE_DELAY_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    healAuditor.close();
  }
}
