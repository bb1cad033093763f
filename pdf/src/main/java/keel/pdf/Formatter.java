package keel.pdf;

import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.batik.anim.dom.SVGDOMImplementation;
import org.apache.batik.util.ParsedURL;
import org.apache.batik.util.ParsedURLData;
import org.apache.batik.util.ParsedURLDefaultProtocolHandler;
import org.apache.batik.util.ParsedURLProtocolHandler;
import org.apache.fop.apps.FOUserAgent;
import org.apache.fop.apps.FopConfParser;
import org.apache.fop.apps.FopFactory;
import org.apache.fop.apps.MimeConstants;
import org.apache.fop.events.Event;
import org.apache.fop.events.EventFormatter;
import org.apache.fop.events.model.EventSeverity;
import org.apache.xmlgraphics.io.Resource;
import org.apache.xmlgraphics.io.ResourceResolver;
import org.xml.sax.SAXException;

/** Apache FOP, configured to read only the bundled fonts and the pictures of one directory. */
final class Formatter {
  /** Content may overflow by this much, since the margins of the sheet are wider. */
  private static final int MAX_OVERFLOW_MILLIPOINTS = 20_000;

  private static final Set<String> OVERFLOW_EVENTS =
      Set.of("lineOverflows", "regionOverflow", "staticRegionOverflow", "viewportBPDOverflow");

  private final FopFactory factory;

  /** Complex scripts take longer to set, so they are enabled only for a source that has one. */
  Formatter(Path directory, boolean hasComplexScript) throws IOException, SAXException {
    StringBuilder fonts = new StringBuilder();
    for (Face face : Face.values()) {
      fonts.append(
          "<font embed-url='font:/%1$s.ttf' kerning='no' advanced='%2$b'><font-triplet name='%1$s' style='normal' weight='400'/>"
              .formatted(face, hasComplexScript));
      // The family of the text in SVG pictures.
      if (face.toBold().toItalic() == Face.BOLD_ITALIC && face != Face.CJK) {
        fonts.append(
            "<font-triplet name='any' style='%s' weight='%d'/>"
                .formatted(
                    face == face.toItalic() ? "italic" : "normal",
                    face == face.toBold() ? 700 : 400));
      }
      fonts.append("</font>");
    }
    String configuration =
        """
        <fop version="1.0"><use-cache>false</use-cache><source-resolution>96</source-resolution>
        <renderers><renderer mime="application/pdf"><fonts>%s</fonts></renderer></renderers></fop>
        """
            .formatted(fonts);
    factory =
        new FopConfParser(
                new ByteArrayInputStream(configuration.getBytes(StandardCharsets.UTF_8)),
                URI.create("picture:/"),
                createResolver(directory))
            .getFopFactoryBuilder()
            .setComplexScriptFeatures(hasComplexScript)
            .build();
  }

  /** Makes every URL in an SVG picture fail, except {@code data:}. Affects the whole process. */
  static void disableExternalResources() {
    URL.setURLStreamHandlerFactory(
        protocol ->
            protocol.equals("jar") // The class path needs it; Batik's use is denied below.
                ? null
                : new URLStreamHandler() {
                  @Override
                  protected URLConnection openConnection(URL url) throws IOException {
                    throw new IOException("the external resource " + url + " is not read");
                  }
                });
    String defaultStyleSheet =
        String.valueOf(SVGDOMImplementation.class.getResource("resources/UserAgentStyleSheet.css"));
    for (String protocol : Set.of("file", "jar")) {
      ParsedURLProtocolHandler original = ParsedURL.getHandler(protocol);
      ParsedURL.registerHandler(
          new ParsedURLDefaultProtocolHandler(protocol) {
            @Override
            public ParsedURLData parseURL(String url) {
              return url.equals(defaultStyleSheet)
                  ? original.parseURL(url)
                  : super.parseURL("denied:/");
            }

            @Override
            public ParsedURLData parseURL(ParsedURL base, String url) {
              return parseURL(url);
            }
          });
    }
  }

  FOUserAgent createUserAgent() {
    return factory.newFOUserAgent();
  }

  /** {@code lossListener} gets a message for each event by which content is cut off or omitted. */
  FoOutput startDocument(OutputStream output, String title, Consumer<String> lossListener)
      throws SAXException {
    FOUserAgent agent = createUserAgent();
    agent.setTitle(title);
    agent.setCreator("Keel");
    agent
        .getEventBroadcaster()
        .addEventListener(
            event -> {
              if (isLoss(event)) {
                lossListener.accept(EventFormatter.format(event));
              }
            });
    agent.setFOEventHandlerOverride(new MarkerReleasingHandler(agent, output));
    return new FoOutput(factory.newFop(MimeConstants.MIME_PDF, agent, output).getDefaultHandler());
  }

  private static boolean isLoss(Event event) {
    String key = event.getEventKey();
    if (OVERFLOW_EVENTS.contains(key)) {
      Object amount = event.getParam(key.equals("lineOverflows") ? "overflowLength" : "amount");
      return ((Number) amount).intValue() > MAX_OVERFLOW_MILLIPOINTS;
    }
    return event.getSeverity() == EventSeverity.ERROR
        || event.getSeverity() == EventSeverity.FATAL
        || key.equals("glyphNotAvailable");
  }

  private static ResourceResolver createResolver(Path directory) {
    return new ResourceResolver() {
      @Override
      public Resource getResource(URI uri) throws IOException {
        String name = uri.toString();
        if (name.matches("picture:/\\w+\\.\\w+")) {
          return new Resource(Files.newInputStream(directory.resolve(uri.getPath().substring(1))));
        }
        for (Face face : Face.values()) {
          if (name.equals("font:/" + face + ".ttf")) {
            return new Resource(face.openFile());
          }
        }
        throw new FileNotFoundException("the external resource " + uri + " is not read");
      }

      @Override
      public OutputStream getOutputStream(URI uri) throws IOException {
        throw new IOException("the resource " + uri + " is not writable");
      }
    };
  }
}
