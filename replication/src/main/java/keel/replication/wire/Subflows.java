package keel.replication.wire;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;

/**
 * Spreads the uploads of one link over additional TCP connections, since each packet loss reduces
 * the rate of only one. Messages are numbered, delivered in order, and sent again if their subflow
 * closes before it has acknowledged them. Until the first subflow opens, numbers are implicit.
 */
public final class Subflows {
  /** Exceeds the sum of the windows of all kinds of transfer. */
  private static final int MAX_REORDERED_BYTES = 8 * Tuning.MAX_BUFFER_BYTES;

  /** The unacknowledged messages of one subflow. */
  private static final class Backlog {
    final ArrayDeque<byte[]> messages = new ArrayDeque<>();
    long byteCount;
    long progressMillis;
  }

  private final Context context;
  private final Connection primary;
  private final Map<Connection, Backlog> backlogs = new LinkedHashMap<>();
  private final Map<Long, byte[]> reordered = new HashMap<>();
  private long reorderedBytes;
  private long sentCount;
  private long deliveredCount;
  private boolean isNumbering;

  Subflows(Context context, Connection primary) {
    this.context = context;
    this.primary = primary;
  }

  public int getCount() {
    return backlogs.size();
  }

  public void addSubflow(Connection subflow) {
    subflow.primary = primary;
    subflow.setState(Connection.State.SUBFLOW);
    backlogs.put(subflow, new Backlog());
    isNumbering = true;
    context.trace("has subflows to", primary, backlogs.size());
  }

  void removeSubflow(Connection subflow) {
    Backlog backlog = backlogs.remove(subflow);
    if (backlog != null && !primary.isClosed()) {
      backlog.messages.forEach(this::sendNumbered);
      primary.flush();
    }
  }

  void closeAll() {
    List.copyOf(backlogs.keySet()).forEach(Connection::close);
  }

  /** Closes each subflow that has left a message unacknowledged for {@code timeoutMillis}. */
  public void closeStalled(long timeoutMillis) {
    List<Connection> stalled = new ArrayList<>();
    backlogs.forEach(
        (subflow, backlog) -> {
          if (backlog.byteCount > 0
              && context.getMillis() - backlog.progressMillis > timeoutMillis) {
            stalled.add(subflow);
          }
        });
    stalled.forEach(Connection::close);
  }

  /** Sends a part header, a slice or the end of a transfer. The caller flushes the link. */
  public void sendMessage(byte[] message) {
    long number = sentCount++;
    if (!isNumbering) {
      primary.send(message);
      return;
    }
    ByteWriter writer = MessageType.NUMBERED.startMessage(message.length + 10);
    writer.writeVarint(number);
    writer.writeBytes(message);
    sendNumbered(writer.toByteArray());
  }

  private void sendNumbered(byte[] message) {
    Map.Entry<Connection, Backlog> shortest =
        backlogs.entrySet().stream()
            .min(Comparator.comparingLong(entry -> entry.getValue().byteCount))
            .orElse(null);
    if (shortest == null) {
      primary.send(message);
      return;
    }
    Backlog backlog = shortest.getValue();
    if (backlog.messages.isEmpty()) {
      backlog.progressMillis = context.getMillis();
    }
    backlog.messages.add(message);
    backlog.byteCount += message.length;
    shortest.getKey().sendNow(message);
  }

  public void onAcknowledgement(Connection subflow) {
    Backlog backlog = backlogs.get(subflow);
    if (backlog == null || backlog.messages.isEmpty()) {
      throw new MalformedDataException("acknowledgement without a message");
    }
    backlog.byteCount -= backlog.messages.remove().length;
    backlog.progressMillis = context.getMillis();
  }

  /** Takes a numbered message from {@code carrier}, which is the link or one of its subflows. */
  public void onNumbered(Connection carrier, ByteReader message, Consumer<ByteReader> handler) {
    if (carrier != primary) {
      carrier.sendNow(MessageType.ACKNOWLEDGEMENT.encodeMessage());
    }
    long number = message.readVarint();
    byte[] content = MessageType.readRest(message);
    if (number >= deliveredCount && reordered.putIfAbsent(number, content) == null) {
      reorderedBytes += content.length + Long.BYTES;
      if (reorderedBytes > MAX_REORDERED_BYTES) {
        throw new MalformedDataException(
            "messages out of order exceed " + MAX_REORDERED_BYTES + " bytes");
      }
      deliverMessages(handler);
    }
  }

  /** Counts a message with an implicit number, after it has been handled. */
  public void onUnnumbered(Consumer<ByteReader> handler) {
    deliveredCount++;
    deliverMessages(handler);
  }

  private void deliverMessages(Consumer<ByteReader> handler) {
    while (!reordered.isEmpty() && !primary.isClosed()) {
      byte[] content = reordered.remove(deliveredCount);
      if (content == null) {
        return;
      }
      deliveredCount++;
      reorderedBytes -= content.length + Long.BYTES;
      handler.accept(new ByteReader(content));
    }
  }
}
