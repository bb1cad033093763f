package keel.testkit.network;

/**
 * One direction of the link between two sites.
 *
 * @param roundTripMillis twice the propagation delay of this direction
 * @param megabitsPerSecond the rate of IP bytes; 0 is unlimited
 */
public record LinkProperties(int roundTripMillis, double megabitsPerSecond, double lossPercent) {
  /** Returns a link with the same delay, no rate limit and no loss. */
  public LinkProperties keepOnlyDelay() {
    return new LinkProperties(roundTripMillis, 0, 0);
  }

  /** Replaces each property for which {@code overrides} has a positive value. */
  public LinkProperties applyOverrides(LinkProperties overrides) {
    return new LinkProperties(
        overrides.roundTripMillis > 0 ? overrides.roundTripMillis : roundTripMillis,
        overrides.megabitsPerSecond > 0 ? overrides.megabitsPerSecond : megabitsPerSecond,
        overrides.lossPercent > 0 ? overrides.lossPercent : lossPercent);
  }
}
