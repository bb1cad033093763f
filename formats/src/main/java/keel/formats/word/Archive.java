package keel.formats.word;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/** An open Word file. Any {@link IOException} but an {@code ImportException} means damage. */
public interface Archive extends Closeable {
  interface Opener {
    /** Verifies the size and the checksum of each part. */
    Archive openFile(Path file, long maxExpandedBytes, LongConsumer progressListener)
        throws IOException;
  }

  Part getMainPart() throws IOException;
}
