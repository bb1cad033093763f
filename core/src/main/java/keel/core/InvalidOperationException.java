package keel.core;

/** Reports a request that is invalid in the current state. Nothing changed. */
public final class InvalidOperationException extends RuntimeException {
  /** The cause; its lower-case name is the error code of the HTTP interface. */
  public enum Code {
    UNKNOWN_NODE,
    UNKNOWN_CONFLICT,
    UNKNOWN_EDIT,
    UNKNOWN_RELEASE,
    RELEASE_EXISTS,
    AMBIGUOUS_RELEASE,
    CYCLE,
    NOT_LIVE,
    STALE_REVISION,
    SHARED_ROWS,
    BAD_RANGE,
    BAD_REQUEST
  }

  private final Code code;

  public InvalidOperationException(Code code, String message) {
    super(message);
    this.code = code;
  }

  public Code getCode() {
    return code;
  }
}
