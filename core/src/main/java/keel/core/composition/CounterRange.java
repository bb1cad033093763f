package keel.core.composition;

/** The counters of one site that are above {@code from} and at most {@code to}. */
public record CounterRange(int siteIndex, int from, int to) {
  public boolean contains(int counter) {
    return from < counter && counter <= to;
  }
}
