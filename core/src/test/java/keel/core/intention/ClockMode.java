package keel.core.intention;

/** The time between two actions of a history, which decides whether its authors type live. */
enum ClockMode {
  LIVE(1),
  OFFLINE(60_000);

  final long actionIntervalMillis;

  ClockMode(long actionIntervalMillis) {
    this.actionIntervalMillis = actionIntervalMillis;
  }
}
