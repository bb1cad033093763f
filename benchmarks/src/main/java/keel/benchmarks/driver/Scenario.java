package keel.benchmarks.driver;

import java.util.Arrays;
import java.util.Locale;

/** The workloads that the benchmark runs by name; docs/benchmarks.md describes each. */
enum Scenario {
  IDLE,
  USUAL,
  EXPORT,
  LAPTOP,
  LAPTOPS,
  CREW,
  SPLIT,
  SHIFT,
  HEAVY_SHIFT,
  SITE_SPLIT,
  SITE_SHIFT,
  SITE_HEAVY_SHIFT,
  GATEWAY_FAILURE,
  INTERRUPTED,
  RELAY,
  BURST,
  LARGE_EDIT,
  MOVE_STORM,
  MOVE_STORM_500,
  CRASHES,
  DEATHS,
  SOURCE_CRASH,
  JOIN,
  RESTART,
  LONG_HISTORY,
  TRACE;

  static Scenario parseName(String name) {
    for (Scenario scenario : values()) {
      if (scenario.toString().equals(name)) {
        return scenario;
      }
    }
    throw new IllegalArgumentException("expected one of " + Arrays.toString(values()));
  }

  /** Returns whether the scenario starts or kills processes. */
  boolean requiresLocalPeers() {
    return this == RELAY
        || this == CRASHES
        || this == GATEWAY_FAILURE
        || this == SOURCE_CRASH
        || this == JOIN
        || this == RESTART
        || this == LONG_HISTORY;
  }

  boolean requiresSites() {
    return this == SITE_SPLIT
        || this == SITE_SHIFT
        || this == SITE_HEAVY_SHIFT
        || this == GATEWAY_FAILURE;
  }

  boolean requiresPartitions() {
    return this != IDLE
        && this != USUAL
        && this != EXPORT
        && this != BURST
        && this != LARGE_EDIT
        && this != DEATHS
        && this != GATEWAY_FAILURE
        && this != JOIN
        && this != RESTART
        && this != LONG_HISTORY;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
