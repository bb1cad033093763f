package keel.peer.link;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/**
 * Turns refused outgoing attempts into one warning for each address, and into one error for a peer
 * that nobody admits. Owned by the event loop.
 *
 * <p>One refusal is no proof of a wrong invitation: one of its addresses may by now belong to a
 * peer of another manual. So the other addresses get a grace period. A member that lacks the latest
 * revocation takes a current secret for a wrong one, so that refusal is final only once every
 * address has refused.
 */
final class RefusalMonitor {
  private static final long GRACE_PERIOD_MILLIS = 2_000;
  private static final long BACKOFF_MILLIS = 10_000;
  private static final int MAX_REMEMBERED_ADDRESSES = 4_096;

  private final ScheduledExecutorService eventLoop;
  private final Predicate<Set<PeerAddress>> hasConnectionOutside;
  private final Set<PeerAddress> attemptedAddresses = new HashSet<>();
  private final Set<PeerAddress> refusedAddresses = new HashSet<>();
  private final Set<PeerAddress> backoffAddresses = new HashSet<>();
  private final CompletableFuture<Void> firstAdmission = new CompletableFuture<>();
  private @Nullable Exclusion exclusion;
  private Runnable exclusionListener = () -> {};

  /** {@code hasConnectionOutside} tells whether an address outside a set is connected. */
  RefusalMonitor(
      ScheduledExecutorService eventLoop, Predicate<Set<PeerAddress>> hasConnectionOutside) {
    this.eventLoop = eventLoop;
    this.hasConnectionOutside = hasConnectionOutside;
  }

  CompletableFuture<Void> getFirstAdmission() {
    return firstAdmission;
  }

  void recordAttempt(PeerAddress address) {
    if (!firstAdmission.isDone() && attemptedAddresses.size() < MAX_REMEMBERED_ADDRESSES) {
      attemptedAddresses.add(address);
    }
  }

  void recordAdmission() {
    setExclusion(null);
    firstAdmission.complete(null);
  }

  @Nullable Exclusion getExclusion() {
    return exclusion;
  }

  void setExclusionListener(Runnable listener) {
    exclusionListener = listener;
  }

  private void setExclusion(@Nullable Exclusion value) {
    exclusion = value;
    exclusionListener.run();
  }

  /** Records that a member of the manual has refused this peer. */
  void recordReceivedRefusal(Refusal refusal) {
    if (refusal == Refusal.REVOKED_DEVICE) {
      setExclusion(Exclusion.REVOKED);
    } else if (refusal == Refusal.RETIRED_SECRET) {
      setExclusion(Exclusion.NEEDS_INVITATION);
    }
  }

  /** Returns whether a revocation refused {@code address} too recently for another handshake. */
  boolean isInBackoff(PeerAddress address) {
    return backoffAddresses.contains(address);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The scheduled task cannot fail.
  void recordRefusal(PeerAddress address, Refusal refusal) {
    boolean isRevocation = refusal == Refusal.REVOKED_DEVICE || refusal == Refusal.RETIRED_SECRET;
    if (isRevocation && backoffAddresses.add(address)) {
      eventLoop.schedule(
          () -> backoffAddresses.remove(address), BACKOFF_MILLIS, TimeUnit.MILLISECONDS);
    }
    if (refusedAddresses.size() < MAX_REMEMBERED_ADDRESSES && refusedAddresses.add(address)) {
      String message = "cannot link to " + address + ": " + refusal.getDescription();
      NettyTransport.getLogger().log(Level.WARNING, message);
      // Without an exclusion, the revocation refused the other device and not this one.
      if (!isRevocation || exclusion != null) {
        scheduleFailure(refusal, message);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The outcome is in firstAdmission.
  private void scheduleFailure(Refusal refusal, String message) {
    if (!firstAdmission.isDone()) {
      eventLoop.schedule(
          () -> {
            if (hasConnectionOutside.test(refusedAddresses)
                || (refusal == Refusal.WRONG_SECRET
                    && !refusedAddresses.containsAll(attemptedAddresses))) {
              scheduleFailure(refusal, message);
            } else {
              firstAdmission.completeExceptionally(new IOException(message));
            }
          },
          GRACE_PERIOD_MILLIS,
          TimeUnit.MILLISECONDS);
    }
  }
}
