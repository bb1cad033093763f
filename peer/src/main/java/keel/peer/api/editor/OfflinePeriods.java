package keel.peer.api.editor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.Edit;
import keel.core.Version;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.NetworkControl;
import keel.replication.ReplicationStatus;
import keel.storage.ReplicaListener;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the versions before and after the latest offline period in which others edited. A
 * period begins at the peer's start, at the switch to offline, or with the loss of the last link,
 * and ends when the peer has caught up. Owned by the event loop.
 */
final class OfflinePeriods implements NetworkControl.Listener, ReplicaListener {
  /** A new link needs a round trip to announce its backlog, so one quiet check is too few. */
  private static final int QUIET_CHECK_COUNT = 2;

  /**
   * The edits in {@code to} and not in {@code from} arrived or were made during the period.
   *
   * @param startMillis null if the period began before this process did
   */
  record Period(Version from, Version to, @Nullable Long startMillis, long endMillis) {}

  private final ApiContext context;
  private @Nullable Version startVersion;
  private @Nullable Long startMillis;
  private final Set<Long> ownSites = new HashSet<>();
  private boolean hasRemoteEdits;
  private int quietCheckCount;
  private @Nullable Period latest;

  OfflinePeriods(ApiContext context) {
    this.context = context;
    startVersion = copyVersion();
    context.network().addListener(this);
    context.replica().addListener(this);
  }

  @Nullable Period getLatest() {
    return latest;
  }

  Set<Long> copyOwnSites() {
    return Set.copyOf(ownSites);
  }

  @Override
  public void onOffline() {
    quietCheckCount = 0;
    if (startVersion == null) {
      startVersion = copyVersion();
      startMillis = System.currentTimeMillis();
      hasRemoteEdits = false;
    }
  }

  @Override
  public void onMaintenance() {
    ReplicationStatus status = context.network().getStatus();
    if (status.connectedPeerCount() == 0) {
      onOffline();
    } else if (status.isCatchingUp()) {
      quietCheckCount = 0;
    } else if (startVersion != null && ++quietCheckCount >= QUIET_CHECK_COUNT) {
      if (hasRemoteEdits) {
        latest = new Period(startVersion, copyVersion(), startMillis, System.currentTimeMillis());
      }
      startVersion = null;
    }
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    if (isLocal) {
      edits.forEach(edit -> ownSites.add(edit.site()));
    } else {
      hasRemoteEdits = true;
    }
  }

  @Override
  public void onDocumentReplaced() {
    hasRemoteEdits = true;
  }

  private Version copyVersion() {
    return context.replica().getDocument().copyVersion();
  }
}
