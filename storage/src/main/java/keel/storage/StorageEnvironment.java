package keel.storage;

import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What a replica needs from its process. All three executors may be one queue, since no task waits
 * for another. They must queue tasks rather than run them inline, and must not interrupt them.
 *
 * @param owner the single thread that owns the document; every future completes on it
 * @param sync runs the log's fsync and nothing slower
 * @param worker runs merges, checkpoints, compression and archive reads; two threads are enough
 * @param random used on the owner thread; must differ between processes, as it yields site ids
 */
public record StorageEnvironment(
    Executor owner,
    Executor sync,
    Executor worker,
    InstantSource clock,
    RandomGenerator random,
    CheckpointPolicy checkpointPolicy,
    CompositionPolicy compositionPolicy) {
  public StorageEnvironment(
      Executor owner, Executor sync, Executor worker, InstantSource clock, RandomGenerator random) {
    this(owner, sync, worker, clock, random, CheckpointPolicy.DEFAULT, CompositionPolicy.DEFAULT);
  }
}
