package keel.replication.wire;

/** Runs a task at the earliest of the times requested since it last ran. */
public final class Timer {
  private final Context context;
  private final Runnable task;
  private long dueMillis = Long.MAX_VALUE;
  private long generation;

  public Timer(Context context, Runnable task) {
    this.context = context;
    this.task = task;
  }

  /** Requests a run at {@code millis} of {@link Context#getMillis}; 0 means as soon as possible. */
  public void scheduleAt(long millis) {
    if (millis >= dueMillis) {
      return;
    }
    dueMillis = millis;
    long scheduledGeneration = ++generation;
    long nowMillis = context.getMillis();
    long expectedMillis = Math.max(millis, nowMillis);
    context.scheduler.schedule(
        () -> {
          if (generation == scheduledGeneration && !context.isStopped) {
            dueMillis = Long.MAX_VALUE;
            long startMillis = context.getMillis();
            context.stalls.recordDelay(startMillis, startMillis - expectedMillis);
            task.run();
          }
        },
        expectedMillis - nowMillis);
  }
}
