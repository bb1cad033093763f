package keel.core;

/** A read has ended because its {@link WorkScope} was cancelled. Nothing has changed. */
public final class ReadCancelledException extends RuntimeException {
  public ReadCancelledException() {
    super("the result of this read is no longer needed", null, false, false);
  }
}
