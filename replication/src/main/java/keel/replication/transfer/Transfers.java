package keel.replication.transfer;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/** The transfers in progress on all links. It passes each message to the one that it names. */
public final class Transfers {
  /** Decides what a request gets. */
  public interface Server {
    /** Returns whether to refuse a new transfer for now. */
    default boolean isBusy(Connection receiver, TransferKind kind) {
      return false;
    }

    /** Returns the requested parts, or null if this peer cannot supply them. */
    @Nullable PartReader openReader(Connection receiver, TransferKind kind, ByteReader parameters);

    default void onUploadStarted(Connection receiver, TransferKind kind) {}

    /** Reports, repeatedly, that the receiver takes no more bytes, as with a full disk. */
    default void onUploadStalled(Connection receiver, TransferKind kind) {}

    default void onUploadEnded(Connection receiver, TransferKind kind) {}
  }

  /** Interrupted parts are kept for their receivers, since reading again may give other bytes. */
  private static final int MAX_KEPT_PART_COUNT = 4;

  private record KeptPart(Part part, long expiryMillis) {}

  public final BackgroundPause pause;

  /** Runs when a download has ended and its parts are consumed. */
  final Runnable onIdle;

  private final Context context;
  private final Server defaultServer;
  private final Map<TransferKind, Server> servers = new EnumMap<>(TransferKind.class);
  private final Map<Long, Download> downloads = new LinkedHashMap<>();
  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  private final ArrayDeque<KeptPart> keptParts = new ArrayDeque<>();
  private long downloadCount;

  public Transfers(Context context, Server server, Runnable onIdle) {
    this.defaultServer = server;
    this.context = context;
    this.onIdle = onIdle;
    this.pause = new BackgroundPause(context);
  }

  /** Makes {@code server} answer the requests of {@code kind}, in place of the constructor's. */
  public void setServer(TransferKind kind, Server server) {
    servers.put(kind, server);
  }

  public Download createDownload(TransferKind kind, Download.Handler handler) {
    return new Download(context, this, kind, handler);
  }

  long addDownload(Download download) {
    downloads.put(++downloadCount, download);
    return downloadCount;
  }

  void removeDownload(long number) {
    downloads.remove(number);
    onIdle.run();
  }

  /** Ends the transfers whose links have closed or stalled, and frees expired parts. */
  public void endFailedTransfers() {
    List.copyOf(downloads.values()).forEach(Download::cancelIfFailed);
    uploads.stream().filter(upload -> upload.connection.isClosed()).forEach(Upload::end);
    uploads.stream()
        .filter(Upload::isStalled)
        .forEach(upload -> getServer(upload.kind).onUploadStalled(upload.connection, upload.kind));
    keptParts.removeIf(kept -> context.getMillis() > kept.expiryMillis);
  }

  /** Continues the uploads that waited for their links to drain. */
  public void resumeUploads() {
    uploads.forEach(Upload::sendParts);
  }

  /** Handles a message other than a request, from a link or from one of its subflows. */
  public void handleMessage(Connection carrier, MessageType type, ByteReader message) {
    Connection connection = carrier.primary != null ? carrier.primary : carrier;
    Consumer<ByteReader> handler =
        content -> dispatchMessage(connection, MessageType.parse(content.readByte()), content);
    switch (type) {
      case NUMBERED -> connection.subflows.onNumbered(carrier, message, handler);
      case ACKNOWLEDGEMENT -> connection.subflows.onAcknowledgement(carrier);
      case CREDIT, CANCEL -> dispatchMessage(connection, type, message);
      default -> {
        dispatchMessage(connection, type, message);
        connection.subflows.onUnnumbered(handler);
      }
    }
  }

  /** A message of a transfer that has ended is ignored. */
  private void dispatchMessage(Connection connection, MessageType type, ByteReader message) {
    long number = message.readVarint();
    if (type == MessageType.CREDIT || type == MessageType.CANCEL) {
      uploads.stream()
          .filter(upload -> upload.connection == connection && upload.number == number)
          .findFirst()
          .ifPresent(
              type == MessageType.CANCEL
                  ? Upload::end
                  : upload -> upload.raiseCredit(message.readVarint()));
      return;
    }
    Download download = downloads.get(number);
    if (download != null && download.getSource() == connection) {
      switch (type) {
        case PART -> download.onPartHeader(message);
        case SLICE -> download.onSlice(message);
        case END -> download.end(readConstant(message, Outcome.values()));
        default -> throw new MalformedDataException(type + " is not a transfer message");
      }
    }
  }

  public void onRequest(Connection connection, ByteReader message) {
    Upload.Request request =
        new Upload.Request(
            message.readVarint(),
            readConstant(message, TransferKind.values()),
            message.readLong(),
            message.readInt(Part.MAX_BYTES));
    long creditBytes = message.readVarint();
    uploads.stream()
        .filter(upload -> upload.connection == connection && upload.kind == request.kind())
        .forEach(Upload::end);
    Server server = getServer(request.kind());

    boolean isBusy = server.isBusy(connection, request.kind());
    PartReader reader = isBusy ? null : findKeptPart(request.resumedHash());
    if (reader == null && !isBusy && context.replica.hasManual()) {
      reader = server.openReader(connection, request.kind(), message);
    }
    if (reader == null) {
      Outcome outcome = isBusy ? Outcome.BUSY : Outcome.UNAVAILABLE;
      connection.subflows.sendMessage(
          MessageType.END.encodeMessage(request.number(), outcome.ordinal()));
      return;
    }
    server.onUploadStarted(connection, request.kind());
    Upload upload = new Upload(context, connection, request, reader, this::removeUpload);
    uploads.add(upload);
    upload.raiseCredit(creditBytes);
    if (request.kind() == TransferKind.STATE) {
      upload.scheduleKeepalive();
    }
  }

  /**
   * Returns whether an upload of {@code kind} makes progress on a link other than {@code excluded}.
   */
  public boolean hasOtherUpload(TransferKind kind, Connection excluded) {
    return uploads.stream()
        .anyMatch(
            upload ->
                upload.kind == kind
                    && upload.connection != excluded
                    && !upload.connection.isSuspect()
                    && !upload.isStalled());
  }

  private Server getServer(TransferKind kind) {
    return servers.getOrDefault(kind, defaultServer);
  }

  private static <T> T readConstant(ByteReader message, T[] constants) {
    return constants[message.readInt(constants.length - 1)];
  }

  private void removeUpload(Upload upload) {
    uploads.remove(upload);
    getServer(upload.kind).onUploadEnded(upload.connection, upload.kind);
    Part unfinished = upload.getUnfinishedPart();
    if (unfinished != null) {
      keptParts.removeIf(kept -> kept.part.hash() == unfinished.hash());
      keptParts.add(new KeptPart(unfinished, context.getMillis() + Tuning.RETENTION_MILLIS));
      if (keptParts.size() > MAX_KEPT_PART_COUNT) {
        keptParts.remove();
      }
    }
  }

  /** Returns a reader of only the kept part with {@code hash}, or null. */
  private @Nullable PartReader findKeptPart(long hash) {
    for (KeptPart kept : keptParts) {
      if (kept.part.hash() == hash) {

        ArrayDeque<Part> unread = new ArrayDeque<>(List.of(kept.part));
        return () -> CompletableFuture.completedFuture(Optional.ofNullable(unread.poll()));
      }
    }
    return null;
  }
}
