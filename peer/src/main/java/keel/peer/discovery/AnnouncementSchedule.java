package keel.peer.discovery;

import java.util.HashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a peer announces itself on one network. Times are monotonic milliseconds.
 *
 * <p>One address is enough to enter the overlay, whose gossip supplies the rest. So a peer that
 * hears another's announcement postpones its own, and the network carries about one announcement an
 * interval, and one answer a query, whatever the number of peers. But an announced address may
 * accept no link. A peer that stays isolated therefore repeats a query, which every peer answers.
 * And an address that gossip does not confirm may belong to another overlay, so many peers answer
 * it.
 */
final class AnnouncementSchedule {
  static final long MIN_INTERVAL_MILLIS = 2_000;
  static final long MAX_INTERVAL_MILLIS = 4_000;
  static final long MAX_ANSWER_DELAY_MILLIS = 250;

  /** Bounds the postponement, so that a replayed announcement cannot silence a peer. */
  static final long MAX_SILENCE_MILLIS = 600_000;

  /** RFC 6762, section 6: a shared record is delayed by 20 ms and sent at most once a second. */
  private static final long MIN_ANSWER_DELAY_MILLIS = 20;

  private static final long MIN_GAP_MILLIS = 1_000;

  /** The time for a link or gossip to confirm an announced address. */
  static final long LINK_TIMEOUT_MILLIS = 1_500;

  /** The expected number of peers of a larger overlay that answer an unconfirmed address. */
  static final int ANSWER_COUNT = 32;

  private static final int MAX_REMEMBERED_ADDRESSES = 4_096;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final RandomGenerator random;
  private final Set<PeerAddress> unconfirmedAddresses = new HashSet<>();
  private long lastSentMillis;
  private long dueMillis;
  private boolean isAnswerRequired;
  private @Nullable Object querySender;
  private long queryMillis = NEVER;
  private long isolationStartMillis = NEVER;
  private long repeatQueryMillis;

  /** Creates the schedule of a peer that has sent its first announcement at {@code nowMillis}. */
  AnnouncementSchedule(RandomGenerator random, long nowMillis) {
    this.random = random;
    lastSentMillis = nowMillis;
    dueMillis = nowMillis + drawInterval();
  }

  long getDueMillis() {
    return dueMillis;
  }

  void recordOwnAnnouncement(long nowMillis) {
    isAnswerRequired = false;
    lastSentMillis = nowMillis;
    dueMillis = nowMillis + drawInterval();
  }

  void recordOtherAnnouncement(long nowMillis) {
    if (!isAnswerRequired) {
      dueMillis = Math.min(nowMillis + drawInterval(), lastSentMillis + MAX_SILENCE_MILLIS);
    }
  }

  /**
   * Call it for each announcement of another peer. The intervals double while the isolation lasts.
   */
  boolean shouldRepeatQuery(boolean isIsolated, long nowMillis) {
    if (!isIsolated) {
      isolationStartMillis = NEVER;
    } else if (isolationStartMillis == NEVER) {
      isolationStartMillis = nowMillis;
      repeatQueryMillis = nowMillis + LINK_TIMEOUT_MILLIS;
    } else if (nowMillis >= repeatQueryMillis) {
      repeatQueryMillis =
          nowMillis + Math.min(nowMillis - isolationStartMillis, MAX_SILENCE_MILLIS);
      return true;
    }
    return false;
  }

  void recordQuery(Object sender, long nowMillis) {
    isAnswerRequired |= sender.equals(querySender) && nowMillis - queryMillis < MIN_GAP_MILLIS;
    querySender = sender;
    queryMillis = nowMillis;
    scheduleAnswer(nowMillis);
  }

  /** Answers, once for each address, those of {@code announced} that {@code confirmed} lacks. */
  void answerUnconfirmedAddresses(
      Set<PeerAddress> announced, Set<PeerAddress> confirmed, long nowMillis) {
    unconfirmedAddresses.removeAll(confirmed);
    if (unconfirmedAddresses.size() > MAX_REMEMBERED_ADDRESSES) {
      unconfirmedAddresses.clear();
    }
    boolean hasNewAddress =
        unconfirmedAddresses.addAll(
            announced.stream().filter(address -> !confirmed.contains(address)).toList());
    if (hasNewAddress && random.nextInt(confirmed.size() + 1) < ANSWER_COUNT) {
      isAnswerRequired = true;
      scheduleAnswer(nowMillis);
    }
  }

  private void scheduleAnswer(long nowMillis) {
    long answerMillis =
        nowMillis + random.nextLong(MIN_ANSWER_DELAY_MILLIS, MAX_ANSWER_DELAY_MILLIS);
    dueMillis = Math.min(dueMillis, Math.max(answerMillis, lastSentMillis + MIN_GAP_MILLIS));
  }

  private long drawInterval() {
    return random.nextLong(MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS);
  }
}
