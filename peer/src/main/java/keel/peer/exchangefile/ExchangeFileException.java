package keel.peer.exchangefile;

import java.io.IOException;

/** An exchange file cannot be written or imported. The message says what the user must do. */
public final class ExchangeFileException extends IOException {
  private static final long serialVersionUID = 1;

  /** The error code of the HTTP API. */
  public enum Code {
    INVALID_FILE,
    MISSING_PARTS,
    MISSING_EDITS
  }

  private final Code code;

  ExchangeFileException(Code code, String message) {
    super(message);
    this.code = code;
  }

  static ExchangeFileException createInvalid(String message) {
    return new ExchangeFileException(Code.INVALID_FILE, message);
  }

  public Code getCode() {
    return code;
  }
}
