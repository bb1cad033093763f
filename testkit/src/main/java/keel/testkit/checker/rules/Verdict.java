package keel.testkit.checker.rules;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The number of checks and violations of each rule, with a few examples. Thread-safe. */
public final class Verdict {
  private static final int MAX_EXAMPLE_COUNT = 3;

  /** What the product promises. */
  public enum Rule {
    NO_LOST_EDIT("P1 no acknowledged edit is lost"),
    NO_EXTRA_EDIT("P1 no edit is doubled, partial or applied after an error"),
    IDEMPOTENT_RETRY("P1 a retry returns the first reply"),
    CONVERGENCE("P2 identical exports in time after each heal"),
    CAUSAL_ORDER("P3 no edit is shown before one that its author saw"),
    VALID_TREE("P4 every export is a tree with every node once"),
    EXPLAINED_STATE("P4 each parent, label and deletion has a current edit"),
    AVAILABILITY("P5 no local edit is refused"),
    MOVE_SURVIVES("P6 a move survives a delete that has not seen it"),
    AUTHORED_WORDS("P7 every word is one that an author saw whole"),
    SIBLING_ORDER("P7 siblings that nobody moved keep their order"),
    PARAGRAPH_TEXT("P7 splits, joins and undo keep each word once, in order"),
    TABLE_COLUMNS("P7 each value of a table stays in its column"),
    EVENT_REPLAY("API replayed events give the export"),
    PICTURE_BYTES("API every peer serves each acknowledged picture"),
    RELEASE_BYTES("API every export of a release has its issuer's bytes"),
    BULK_EDITS("API a replacement is atomic; its revert keeps later work"),
    HOLDERS("API every listed holder shows the edit");

    private final String description;

    Rule(String description) {
      this.description = description;
    }
  }

  private static final class Tally {
    long checkCount;
    long violationCount;
    final List<String> examples = new ArrayList<>();

    /** Why the checks are incomplete, or "". */
    String omission = "";

    String formatStatus() {
      return violationCount > 0
          ? "FAIL"
          : !omission.isEmpty() ? "OPEN" : checkCount > 0 ? "ok" : "none";
    }
  }

  private final Map<Rule, Tally> tallies = new EnumMap<>(Rule.class);
  private final Map<String, Object> figures = new LinkedHashMap<>();

  synchronized void countChecks(Rule rule, long count) {
    getTally(rule).checkCount += count;
  }

  synchronized void addViolation(Rule rule, String message) {
    Tally tally = getTally(rule);
    if (tally.violationCount++ < MAX_EXAMPLE_COUNT) {
      tally.examples.add(message);
    }
  }

  /** Records that a necessary check of {@code rule} did not run, which fails the verdict. */
  synchronized void addOmission(Rule rule, String reason) {
    getTally(rule).omission = reason;
  }

  synchronized void putFigure(String name, Object value) {
    figures.put(name, value);
  }

  public synchronized long getCheckCount(Rule rule) {
    return getTally(rule).checkCount;
  }

  public synchronized Set<Rule> listViolatedRules() {
    return Set.copyOf(
        tallies.keySet().stream().filter(r -> getTally(r).violationCount > 0).toList());
  }

  /** A run that acknowledged no edit or compared no exports has shown nothing, so it fails. */
  public synchronized boolean hasPassed() {
    return listViolatedRules().isEmpty()
        && tallies.values().stream().allMatch(tally -> tally.omission.isEmpty())
        && getCheckCount(Rule.NO_LOST_EDIT) > 0
        && getCheckCount(Rule.CONVERGENCE) > 0;
  }

  public synchronized String formatReport() {
    StringBuilder report = new StringBuilder();
    figures.forEach((name, value) -> report.append(name + ": " + value + "\n"));
    for (Rule rule : Rule.values()) {
      Tally tally = getTally(rule);
      report.append(
          "%-4s %-58s %,d checks, %,d violations\n"
              .formatted(
                  tally.formatStatus(), rule.description, tally.checkCount, tally.violationCount));
      if (!tally.omission.isEmpty()) {
        report.append("       not checked: " + tally.omission + "\n");
      }
      tally.examples.forEach(example -> report.append("       " + example + "\n"));
    }
    return report.append(hasPassed() ? "PASSED" : "FAILED").toString();
  }

  private Tally getTally(Rule rule) {
    return tallies.computeIfAbsent(rule, _ -> new Tally());
  }
}
