package keel.simulator;

/** A broken promise. It is an error, so that no handler in the product catches it. */
final class Violation extends AssertionError {
  Violation(String promise, String detail) {
    super(promise + ": " + detail);
  }
}
