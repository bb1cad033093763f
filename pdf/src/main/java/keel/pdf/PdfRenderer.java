package keel.pdf;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.logging.LogManager;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.FileUtils;
import org.xml.sax.SAXException;

/**
 * Reads {@code source.xml} and its pictures from the directory that the only argument names, and
 * writes the PDF to standard output. After a failure, the last line of standard error is its cause.
 */
public final class PdfRenderer {
  /** The traversals here and in FOP are recursive. Untouched stack takes no memory. */
  private static final long STACK_BYTES = 512L << 20;

  private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(2);

  /**
   * For every parser of this process, Batik's too; 0 is no limit. The JDK's defaults refuse
   * ordinary manuals and drawings, and these still end the expansion of nested entities.
   */
  private static final Map<String, Integer> XML_LIMITS =
      Map.of(
          "maxElementDepth",
          0,
          "elementAttributeLimit",
          0,
          "maxGeneralEntitySizeLimit",
          0,
          "totalEntitySizeLimit",
          50_000_000,
          "entityExpansionLimit",
          1_000_000,
          "entityReplacementLimit",
          3_000_000);

  private PdfRenderer() {}

  public static void main(String[] arguments) {
    Path directory = Path.of(arguments[0]);
    OutputStream output = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    LogManager.getLogManager().reset();
    Formatter.disableExternalResources();
    XML_LIMITS.forEach((name, limit) -> System.setProperty("jdk.xml." + name, limit.toString()));
    Thread parentWatcher = Thread.ofPlatform().daemon().start(() -> exitWithParent(directory));
    Thread.ofPlatform()
        .stackSize(STACK_BYTES)
        .start(
            () -> {
              try {
                renderDocument(directory, output);
                System.exit(0);
              } catch (IOException
                  | SAXException
                  | XMLStreamException
                  | RuntimeException
                  | Error e) {
                e.printStackTrace();
                waitForCleanup(parentWatcher);
                exitWithError(e.toString());
              }
            });
  }

  private static void renderDocument(Path directory, OutputStream stream)
      throws IOException, SAXException, XMLStreamException {
    disableSystemFonts(directory);
    Element body = Element.readFile(directory.resolve("source.xml"));
    Outline outline = new Outline(body);
    Formatter formatter = new Formatter(directory, outline.hasComplexScript());
    FoOutput output =
        formatter.startDocument(stream, body.getAttribute("title"), PdfRenderer::exitWithError);
    new VolumeWriter(body, outline, new Pictures(directory, formatter), output).writeVolume();
    stream.flush();
  }

  /** Batik starts AWT's font manager, which on Linux fails without fontconfig unless configured. */
  private static void disableSystemFonts(Path directory) throws IOException {
    if (System.getProperty("os.name").equals("Linux")) {
      Path file =
          Files.writeString(
              directory.resolve("fontconfig.properties"), "version=1\nsequence.allfonts=default\n");
      System.setProperty("sun.awt.fontconfig", file.toString());
    }
  }

  /** A write also fails when the parent dies, possibly before {@code parentWatcher} notices. */
  private static void waitForCleanup(Thread parentWatcher) {
    try {
      parentWatcher.join(CLEANUP_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Does not throw, because FOP catches some exceptions of a listener and continues. */
  private static void exitWithError(String message) {
    System.err.println(message.replace('\n', ' '));
    System.exit(1);
  }

  /** Standard input ends when the parent dies, which then cannot delete {@code directory}. */
  private static void exitWithParent(Path directory) {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      // A broken pipe means the same as its end.
    }
    FileUtils.deleteQuietly(directory.toFile());
    exitWithError("the parent process has ended");
  }
}
