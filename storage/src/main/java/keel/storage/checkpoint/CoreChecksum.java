package keel.storage.checkpoint;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.jar.JarFile;
import keel.core.Hashes;
import keel.core.document.Document;

/** Tells apart two builds of the module {@code core}, also of one release. */
final class CoreChecksum {
  /** 0 unless the classes are in a readable jar. */
  static final long VALUE = computeChecksum();

  private CoreChecksum() {}

  private static long computeChecksum() {
    // A class from the JVM's AOT cache has no code source.
    URL url = Document.class.getResource("Document.class");
    try {
      if (url != null && url.openConnection() instanceof JarURLConnection connection) {
        connection.setUseCaches(false);
        try (JarFile jar = connection.getJarFile()) {
          return jar.stream()
              .filter(entry -> entry.getName().endsWith(".class"))
              .mapToLong(entry -> Hashes.mix(entry.getCrc()))
              .sum();
        }
      }
      return 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
