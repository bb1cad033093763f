package keel.replication.poll;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.Timer;
import org.jspecify.annotations.Nullable;

/**
 * The echo algorithm: a question spreads along the tree, and each peer returns one combined answer.
 * A poll costs two messages for each link of the tree, and nothing while nobody asks. Peers that do
 * not answer in time are missing from the result.
 */
public final class Polls {
  /** What a question is about. Ordinals are sent on the wire. */
  public enum Topic {
    BLOB,
    EDIT,
    RECEIPT,
    REPORT,
    COPY
  }

  private static final int TIMEOUT_MILLIS = 4000;

  /** Each hop gets this much less time, so that its partial answer is still awaited. */
  private static final int HOP_MILLIS = 100;

  private static final int REMEMBERED_ID_COUNT = 4096;

  private static final class Poll {
    final Tally tally;
    final long deadlineMillis;
    final Runnable onEnd;
    final Set<Connection> awaitedNeighbors = new HashSet<>();
    boolean hasOwnAnswer;

    Poll(Tally tally, long deadlineMillis, Runnable onEnd) {
      this.tally = tally;
      this.deadlineMillis = deadlineMillis;
      this.onEnd = onEnd;
    }
  }

  private final Context context;
  private final Timer timer;
  private final Map<Topic, Function<ByteReader, Tally>> tallyFactories = new EnumMap<>(Topic.class);
  private final Map<Long, Poll> polls = new LinkedHashMap<>();
  private final LinkedHashSet<Long> seenIds = new LinkedHashSet<>();

  public Polls(Context context) {
    this.context = context;
    this.timer = new Timer(context, () -> List.copyOf(polls.keySet()).forEach(this::endIfComplete));
  }

  /** {@code tallyFactory} reads another peer's question. */
  public void addTopic(Topic topic, Function<ByteReader, Tally> tallyFactory) {
    tallyFactories.put(topic, tallyFactory);
  }

  /** Asks all reachable peers, and runs {@code onEnd} once {@code tally} has the result. */
  public void startPoll(Topic topic, byte[] question, Tally tally, Runnable onEnd) {
    long id = context.random.nextLong();
    rememberId(id);
    sendQuestion(
        id, topic, question, new Poll(tally, context.getMillis() + TIMEOUT_MILLIS, onEnd), null);
  }

  public void onQuestion(Connection asker, ByteReader message) {
    long id = message.readLong();
    Topic topic = Topic.values()[message.readInt(Topic.values().length - 1)];
    long deadlineMillis = context.getMillis() + message.readInt(TIMEOUT_MILLIS);
    byte[] question = MessageType.readRest(message);
    Tally tally = Objects.requireNonNull(tallyFactories.get(topic)).apply(new ByteReader(question));
    ByteWriter answer = MessageType.ANSWER.startMessage();
    answer.writeLong(id);
    if (!rememberId(id)) {
      asker.send(answer.toByteArray());
      return;
    }
    Runnable onEnd =
        () -> {
          tally.writeAnswer(answer);
          asker.sendNow(answer.toByteArray());
        };
    sendQuestion(id, topic, question, new Poll(tally, deadlineMillis, onEnd), asker);
  }

  public void onAnswer(Connection neighbor, ByteReader message) {
    long id = message.readLong();
    Poll poll = polls.get(id);
    if (poll != null && poll.awaitedNeighbors.remove(neighbor)) {
      if (message.hasRemaining()) {
        poll.tally.addAnswer(neighbor, message);
      }
      endIfComplete(id);
    }
  }

  private boolean rememberId(long id) {
    if (seenIds.size() > REMEMBERED_ID_COUNT) {
      seenIds.removeFirst();
    }
    return seenIds.add(id);
  }

  /** The origin asks on every link, so that it needs no position in the tree itself. */
  private void sendQuestion(
      long id, Topic topic, byte[] question, Poll poll, @Nullable Connection asker) {
    polls.put(id, poll);
    Consumer<Object> onOwnAnswer =
        _ -> {
          poll.hasOwnAnswer = true;
          endIfComplete(id);
        };
    context.awaitResult(poll.tally.addOwnAnswer(), onOwnAnswer::accept, onOwnAnswer::accept);
    long timeoutMillis = poll.deadlineMillis - context.getMillis() - HOP_MILLIS;
    if (timeoutMillis <= 0 || poll.tally.isDecided()) {
      return;
    }
    ByteWriter writer = MessageType.QUESTION.startMessage();
    writer.writeLong(id);
    writer.writeByte(topic.ordinal());
    writer.writeVarint(timeoutMillis);
    writer.writeBytes(question);
    for (Connection neighbor : context.neighbors) {
      if (neighbor != asker && !neighbor.isSuspect() && (asker == null || neighbor.isInTree())) {
        poll.awaitedNeighbors.add(neighbor);
        neighbor.sendNow(writer.toByteArray());
      }
    }
  }

  private void endIfComplete(long id) {
    Poll poll = polls.get(id);
    if (poll == null) {
      return;
    }
    poll.awaitedNeighbors.removeIf(Connection::isSuspect);
    if (poll.tally.isDecided()
        || (poll.hasOwnAnswer && poll.awaitedNeighbors.isEmpty())
        || context.getMillis() >= poll.deadlineMillis) {
      polls.remove(id);
      poll.onEnd.run();
    } else {
      timer.scheduleAt(Math.min(poll.deadlineMillis, context.getMillis() + HOP_MILLIS));
    }
  }
}
