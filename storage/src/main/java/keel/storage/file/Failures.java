package keel.storage.file;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import keel.core.MalformedDataException;
import keel.storage.StorageException;
import keel.storage.StorageException.Code;
import keel.storage.disk.DiskFullException;
import keel.storage.disk.UnreadableDataException;
import org.jspecify.annotations.Nullable;

/** Builds the {@link StorageException} for a low-level failure. */
public final class Failures {
  /** A computation that does I/O. */
  public interface IoSupplier<T> {
    T get() throws IOException;
  }

  /** An action that does I/O. */
  public interface IoAction {
    void run() throws IOException;
  }

  /** A consumer that does I/O. */
  public interface IoConsumer<T> {
    void accept(T value) throws IOException;
  }

  private Failures() {}

  /** Runs a reader, and returns the message of the damage that it meets, or null. */
  public static @Nullable String findDamage(IoAction reader) {
    try {
      reader.run();
      return null;
    } catch (IOException | StorageException e) {
      StorageException cause = translate(e);
      if (cause.getCode() != Code.CORRUPT) {
        throw cause;
      }
      return cause.getMessage();
    }
  }

  public static <T> T call(IoSupplier<T> supplier) {
    try {
      return supplier.get();
    } catch (IOException e) {
      throw translate(e);
    }
  }

  public static void run(IoAction action) {
    try {
      action.run();
    } catch (IOException e) {
      throw translate(e);
    }
  }

  /**
   * Runs a decoder of the file {@code name}, and reports malformed or unreadable content as
   * corruption.
   */
  public static <T> T decode(String name, IoSupplier<T> decoder) throws IOException {
    try {
      return decoder.get();
    } catch (MalformedDataException | EOFException e) {
      throw createCorrupt(name, String.valueOf(e.getMessage()));
    } catch (UnreadableDataException e) {
      throw translate(e);
    }
  }

  public static StorageException createCorrupt(String name, String detail) {
    return new StorageException(Code.CORRUPT, name + " is corrupt: " + detail);
  }

  public static StorageException translate(Throwable thrown) {
    Throwable cause = unwrap(thrown);
    if (cause instanceof StorageException storageException) {
      return storageException;
    }
    if (cause instanceof NoSuchFileException missing) {
      return new StorageException(Code.CORRUPT, missing.getFile() + " is missing", cause);
    }
    if (cause instanceof UnreadableDataException) {
      return new StorageException(Code.CORRUPT, String.valueOf(cause.getMessage()), cause);
    }
    if (cause instanceof DiskFullException) {
      return new StorageException(
          Code.DISK_FULL, "the disk is full; nothing changed. Free some space and retry", cause);
    }
    return new StorageException(Code.IO_ERROR, "storage operation failed: " + cause, cause);
  }

  static Throwable unwrap(Throwable thrown) {
    Throwable cause = thrown.getCause();
    return (thrown instanceof CompletionException || thrown instanceof UncheckedIOException)
            && cause != null
        ? cause
        : thrown;
  }
}
