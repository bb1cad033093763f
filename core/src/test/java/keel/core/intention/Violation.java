package keel.core.intention;

/** Reports that a view breaks the named rule. */
final class Violation extends RuntimeException {
  final String rule;

  Violation(String rule, String message) {
    super(rule + ": " + message, null, false, false);
    this.rule = rule;
  }
}
