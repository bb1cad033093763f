package keel.replication.holding;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.replication.AddressStore;
import keel.replication.member.Member;
import keel.replication.poll.Polls;
import keel.replication.poll.Tally;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which devices hold an edit. Nothing is gossiped: each reachable peer answers a poll for
 * itself, and for the former neighbours whose receipts it keeps. See journal/holders.md.
 */
public final class Holdings {
  private static final long SAVE_INTERVAL_MILLIS = 10_000;
  private static final long MAX_ANNOUNCEMENT_INTERVAL_MILLIS = 600_000;

  private record Device(
      CopyIdentity identity,
      Supplier<CompletableFuture<Void>> flusher,
      AddressStore store,
      ReceiptSender sender) {}

  private final class Census implements Tally {
    final Map<CopyKey, Holding> reports = new LinkedHashMap<>();
    private final Id edit;

    Census(Id edit) {
      this.edit = edit;
    }

    /** A remote edit is shown before it is synced, so the answer waits for the sync. */
    @Override
    public CompletableFuture<?> addOwnAnswer() {
      table
          .getReceipts()
          .forEach((copy, receipt) -> addReport(copy.copyId(), receipt.describeEdit(edit)));
      for (CopyKey copy : table.getAnnouncedCopies()) {
        addReport(copy.copyId(), new Holding(copy.deviceKey(), false, false, false, 0));
      }
      if (device == null) {
        return CompletableFuture.completedFuture(null);
      }
      long key = device.identity.deviceKey();
      long copyId = device.identity.getKey().copyId();
      for (long ancestorId : device.identity.listAncestorIds()) {
        // With reportMillis=0, any report of the ancestor itself replaces this one.
        addReport(ancestorId, new Holding(key, false, false, false, 0));
      }
      boolean holdsEdit = context.replica.getSendableVersion().contains(edit);
      long nowMillis = context.scheduler.getWallClockMillis();
      return device
          .flusher
          .get()
          .thenRunAsync(
              () -> addReport(copyId, new Holding(key, true, holdsEdit, isFetching(), nowMillis)),
              context.scheduler);
    }

    @Override
    public void addAnswer(Connection neighbor, ByteReader answer) {
      while (answer.hasRemaining()) {
        addReport(answer.readLong(), Holding.readFrom(answer));
      }
    }

    @Override
    public boolean isDecided() {
      return false;
    }

    @Override
    public void writeAnswer(ByteWriter writer) {
      reports.forEach(
          (copy, report) -> {
            writer.writeLong(copy.copyId());
            report.writeTo(writer);
          });
    }

    private void addReport(long copyId, Holding report) {
      reports.merge(new CopyKey(report.deviceKey(), copyId), report, Holding::selectReport);
    }

    Map<Long, Holding> combineByDevice() {
      Map<Long, Holding> combined = new HashMap<>();
      reports.forEach(
          (copy, report) -> {
            if (copy.copyId() != CopyKey.UNKNOWN_COPY_ID) {
              combined.merge(copy.deviceKey(), report, Holding::combineCopies);
            }
          });
      // A receipt of format 3 counts only if its device has not reported since the upgrade.
      reports.forEach((copy, report) -> combined.putIfAbsent(copy.deviceKey(), report));
      return combined;
    }
  }

  private final Context context;
  private final Polls polls;
  private final BooleanSupplier lacksBlobs;
  private final ReceiptTable table = new ReceiptTable();
  private @Nullable Device device;
  private LongFunction<CompletableFuture<byte[]>> reportSource =
      _ -> CompletableFuture.completedFuture(new byte[0]);
  private long savedMillis = Member.NEVER;
  private long announcementDueMillis;
  private long announcementIntervalMillis = 1000;

  public Holdings(Context context, Polls polls, BooleanSupplier lacksBlobs) {
    this.context = context;
    this.polls = polls;
    this.lacksBlobs = lacksBlobs;
    polls.addTopic(
        Polls.Topic.EDIT,
        question -> new Census(new Id(question.readLong(), question.readInt(Integer.MAX_VALUE))));
    polls.addTopic(Polls.Topic.RECEIPT, question -> new ReceiptSearch(table, question.readLong()));
    polls.addTopic(
        Polls.Topic.COPY,
        question ->
            new CopyAnnouncement(table, new CopyKey(question.readLong(), question.readLong())));
    polls.addTopic(Polls.Topic.REPORT, question -> createReportSearch(question.readLong()));
  }

  /**
   * Starts to answer for this device, once it holds the manual.
   *
   * @param deviceKey what {@link keel.replication.Link#getDeviceKey} returns on the other peers
   * @param flusher completes once every edit so far is durable, and its missing blobs are counted
   * @param store keeps the neighbours' receipts
   * @param identityStore keeps what distinguishes this directory from its copies
   */
  public void start(
      long deviceKey,
      DirectoryLocation location,
      Supplier<CompletableFuture<Void>> flusher,
      AddressStore store,
      AddressStore identityStore) {
    CopyIdentity identity = updateIdentity(deviceKey, location, identityStore);
    device =
        new Device(
            identity, flusher, store, new ReceiptSender(context, identity.getKey(), flusher));
    try {
      table.restoreReceipts(store.readState());
    } catch (MalformedDataException e) {
      context.reportWarning("ignored the stored receipts: " + e.getMessage());
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The store reports its own failure.
  private CopyIdentity updateIdentity(
      long deviceKey, DirectoryLocation location, AddressStore store) {
    byte[] state = store.readState();
    CopyIdentity identity;
    try {
      identity = CopyIdentity.resolveIdentity(state, deviceKey, location);
    } catch (MalformedDataException e) {
      context.reportWarning("ignored the stored copy id: " + e.getMessage());
      identity = CopyIdentity.create(deviceKey, location, List.of());
    }
    if (!Arrays.equals(state, identity.encode())) {
      store.writeState(identity.encode());
    }
    return identity;
  }

  /**
   * Returns whether {@code identityState}, of {@link #start}, belongs to a copy of a directory.
   *
   * @param isOtherDirectory tests the location of the latest start
   */
  public static boolean isCopiedState(
      byte[] identityState, Predicate<DirectoryLocation> isOtherDirectory) {
    return CopyIdentity.isCopy(identityState, isOtherDirectory);
  }

  /** Yields the reports by device key. A device of which no reachable peer has one is absent. */
  public CompletableFuture<Map<Long, Holding>> findHolders(Id edit) {
    CompletableFuture<Map<Long, Holding>> result = new CompletableFuture<>();
    ByteWriter question = new ByteWriter(16);
    question.writeLong(edit.site());
    question.writeVarint(edit.counter());
    Census census = new Census(edit);
    polls.startPoll(
        Polls.Topic.EDIT,
        question.toByteArray(),
        census,
        () -> result.complete(census.combineByDevice()));
    return result;
  }

  /** Yields the latest receipt of a device that any reachable peer keeps. */
  public CompletableFuture<Optional<Receipt>> findReceipt(long deviceKey) {
    ReceiptSearch search = new ReceiptSearch(table, deviceKey);
    return pollForDevice(Polls.Topic.RECEIPT, deviceKey, search).thenApply(_ -> search.getLatest());
  }

  /**
   * {@code source} yields this peer's report of a device key: no bytes, or a time and opaque ones.
   */
  public void setReportSource(LongFunction<CompletableFuture<byte[]>> source) {
    reportSource = source;
  }

  /** Yields the latest report of a device that any reachable peer keeps, or no bytes. */
  public CompletableFuture<byte[]> findReport(long deviceKey) {
    ReportSearch search = createReportSearch(deviceKey);
    return pollForDevice(Polls.Topic.REPORT, deviceKey, search).thenApply(_ -> search.getLatest());
  }

  private ReportSearch createReportSearch(long deviceKey) {
    return new ReportSearch(reportSource.apply(deviceKey), context.scheduler);
  }

  private CompletableFuture<Void> pollForDevice(Polls.Topic topic, long deviceKey, Tally tally) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    ByteWriter question = new ByteWriter(Long.BYTES);
    question.writeLong(deviceKey);
    polls.startPoll(topic, question.toByteArray(), tally, () -> end.complete(null));
    return end;
  }

  /**
   * Keeps a receipt that came in an exchange file, or returns false if a later one of that copy is
   * kept.
   */
  public boolean addReceipt(long copyId, Receipt receipt) {
    boolean isLatest =
        table.addReceipt(
            new CopyKey(receipt.deviceKey(), copyId),
            receipt,
            context.scheduler.getWallClockMillis());
    saveReceipts();
    return isLatest;
  }

  /** Returns what distinguishes this directory from its copies, after {@link #start}. */
  public long getCopyId() {
    return Objects.requireNonNull(device).identity.getKey().copyId();
  }

  public void onReceipt(Connection connection, ByteReader message) {
    table.onReceipt(connection, message);
  }

  public void removeNeighbor(Connection connection) {
    table.removeNeighbor(connection);
  }

  /** Call it with each heartbeat. */
  public void runPeriodicTasks(boolean isCatchingUp) {
    if (device != null && !device.identity.listAncestorIds().isEmpty()) {
      announceCopyIfDue(device.identity.getKey());
    }
    if (device != null && !isCatchingUp) {
      device.sender.sendDueReceipts(this::isFetching);
      if (context.getMillis() - savedMillis >= SAVE_INTERVAL_MILLIS) {
        saveReceipts();
      }
    }
  }

  /** Repeats with exponential backoff, for the peers that were unreachable. */
  private void announceCopyIfDue(CopyKey copy) {
    if (context.neighbors.isEmpty() || context.getMillis() < announcementDueMillis) {
      return;
    }
    announcementDueMillis = context.getMillis() + announcementIntervalMillis;
    announcementIntervalMillis =
        Math.min(2 * announcementIntervalMillis, MAX_ANNOUNCEMENT_INTERVAL_MILLIS);
    ByteWriter question = new ByteWriter(2 * Long.BYTES);
    question.writeLong(copy.deviceKey());
    question.writeLong(copy.copyId());
    polls.startPoll(
        Polls.Topic.COPY, question.toByteArray(), new CopyAnnouncement(table, copy), () -> {});
  }

  /** Saves the receipts if a neighbour has left or a copy was announced since the last save. */
  @SuppressWarnings("FutureReturnValueIgnored") // The store reports its own failure.
  public void saveReceipts() {
    if (device != null && table.hasUnsavedDeparture()) {
      savedMillis = context.getMillis();
      device.store.writeState(table.prepareSave());
    }
  }

  private boolean isFetching() {
    return !context.replica.listHistoryGaps().isEmpty() || lacksBlobs.getAsBoolean();
  }
}
