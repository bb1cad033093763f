package keel.formats.word;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Loads Apache POI from the directory {@code word} beside this jar, or from the class path of a
 * test. On a peer's class path, its jars would be opened at each start, and Netty would log through
 * its Log4j. See journal/word-import.md.
 */
final class PoiClassLoader extends URLClassLoader {
  private static final String PACKAGE_PREFIX = "keel.formats.word.poi.";

  static final Archive.Opener OPENER = createOpener();

  private PoiClassLoader(URL ownJar) throws IOException, URISyntaxException {
    super(new URL[] {ownJar}, PoiClassLoader.class.getClassLoader());
    Path directory = Path.of(ownJar.toURI()).resolveSibling("word");
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> jars = Files.newDirectoryStream(directory, "*.jar")) {
        for (Path jar : jars) {
          addURL(jar.toUri().toURL());
        }
      }
    }
  }

  private static Archive.Opener createOpener() {
    try {
      return new PoiClassLoader(
              PoiClassLoader.class.getProtectionDomain().getCodeSource().getLocation())
          .loadClass(PACKAGE_PREFIX + "PoiArchive$FileOpener")
          .asSubclass(Archive.Opener.class)
          .getConstructor()
          .newInstance();
    } catch (IOException | URISyntaxException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot load the Word libraries from lib/word", e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolves)
      throws ClassNotFoundException {
    if (!name.startsWith(PACKAGE_PREFIX)) {
      return super.loadClass(name, resolves);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }
}
