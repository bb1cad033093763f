package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On Windows and macOS, paths that differ only in case name one file. */
class PathCaseTest {
  @TempDir Path directory;

  @Test
  void referenceByAnotherNameOfAFileShowsItsContent() throws IOException {
    Path warnings =
        writeTopic("warnings", "<note id='voltage' type='danger'>Isolate 690 V.</note>");
    Files.createSymbolicLink(directory.resolve("alias.dita"), warnings);
    Path pump = writeTopic("pump", "<note conref='alias.dita#warnings/voltage'/>");

    assertThat(XmlFixture.exportText(XmlFixture.importDocument(pump), ExportFormat.HTML))
        .contains("Isolate 690 V.")
        .doesNotContain("[missing");
  }

  @Test
  void archiveHasNoPicturePathsThatDifferOnlyInCase() throws IOException {
    String picture = "<svg xmlns='http://www.w3.org/2000/svg' id='%s'/>";
    Files.writeString(directory.resolve("figure.svg"), picture.formatted("first"));
    Files.writeString(directory.resolve("Figure.svg"), picture.formatted("second"));
    Path pump = writeTopic("pump", "<p><image href='figure.svg'/><image href='Figure.svg'/></p>");

    Map<String, String> files = XmlFixture.exportFiles(XmlFixture.importDocument(pump));

    assertThat(files.get("pump.dita").toLowerCase(Locale.ROOT))
        .containsOnlyOnce("href=\"figure.svg\"")
        .containsOnlyOnce("href=\"pictures/");
  }

  private Path writeTopic(String id, String body) throws IOException {
    return Files.writeString(
        directory.resolve(id + ".dita"),
        "<!DOCTYPE topic PUBLIC '-//OASIS//DTD DITA Topic//EN' 'topic.dtd'>"
            + "<topic id='%s'><title>Title</title><body>%s</body></topic>".formatted(id, body));
  }
}
