package keel.peer.api.metrics;

import java.util.List;
import keel.core.Edit;
import keel.storage.ReplicaListener;
import keel.storage.StorageException;

/** Counts edits and save latencies, by increments of plain fields. Owned by the event loop. */
public final class EditMetrics implements ReplicaListener {
  private static final long[] BUCKET_BOUNDS_MICROS = {
    500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000
  };

  /** Not cumulative. The last bucket has no upper bound. */
  private final long[] bucketCounts = new long[BUCKET_BOUNDS_MICROS.length + 1];

  private long totalSaveNanos;
  private long failedSaveCount;
  private long localEditCount;
  private long remoteEditCount;
  private long installedCheckpointCount;
  private long maintenanceFailureCount;

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    if (isLocal) {
      localEditCount += edits.size();
    } else {
      remoteEditCount += edits.size();
    }
  }

  @Override
  public void onDocumentReplaced() {
    installedCheckpointCount++;
  }

  @Override
  public void onMaintenanceFailed(StorageException cause) {
    maintenanceFailureCount++;
  }

  public void recordSave(long durationNanos, boolean isSuccess) {
    if (!isSuccess) {
      failedSaveCount++;
      return;
    }
    int index = 0;
    while (index < BUCKET_BOUNDS_MICROS.length
        && durationNanos > BUCKET_BOUNDS_MICROS[index] * 1000) {
      index++;
    }
    bucketCounts[index]++;
    totalSaveNanos += durationNanos;
  }

  public void writeMetrics(MetricsText text) {
    text.startFamily("keel_edits_total", "counter", "Edits applied one by one, by origin.");
    text.addSample("{origin=\"local\"}", localEditCount);
    text.addSample("{origin=\"remote\"}", remoteEditCount);
    text.addCounter(
        "keel_checkpoints_installed_total",
        "Catch-ups by another peer's checkpoint.",
        installedCheckpointCount);
    text.addCounter(
        "keel_save_failures_total", "Well-formed edits that were not saved.", failedSaveCount);
    text.addCounter(
        "keel_maintenance_failures_total",
        "Failures of background storage work, such as a checkpoint on a full disk.",
        maintenanceFailureCount);
    text.startFamily(
        "keel_save_duration_seconds", "histogram", "Time from a parsed edit until it is durable.");
    long saveCount = 0;
    for (int index = 0; index < bucketCounts.length; index++) {
      saveCount += bucketCounts[index];
      String bound =
          index < BUCKET_BOUNDS_MICROS.length
              ? MetricsText.formatNumber(BUCKET_BOUNDS_MICROS[index] / 1e6)
              : "+Inf";
      text.addSample("_bucket{le=\"" + bound + "\"}", saveCount);
    }
    text.addSample("_sum", totalSaveNanos / 1e9);
    text.addSample("_count", saveCount);
  }
}
