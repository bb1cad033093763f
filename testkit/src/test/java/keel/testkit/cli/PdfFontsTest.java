package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.testkit.process.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PdfFontsTest {
  @TempDir Path directory;

  @Test
  void drawingIsPrintedOnAMachineWithoutFonts() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/pdftotext")), "pdftotext is not installed");
    Files.writeString(
        directory.resolve("pump.svg"),
        "<svg xmlns='http://www.w3.org/2000/svg' width='99' height='99'><text y='20'>Impeller</text></svg>");
    Path book =
        Files.writeString(
            directory.resolve("book.xml"),
            "<book><chapter><title>A</title><mediaobject><imageobject><imagedata fileref='pump.svg'/></imageobject></mediaobject></chapter></book>");
    Path data = directory.resolve("data");
    KEEL.runCommand("init", "--data", data, "--import", book).requireSuccess();
    Path emptyConfiguration = Files.writeString(directory.resolve("fonts.conf"), "<fontconfig/>");
    Path pdf = directory.resolve("book.pdf");

    Process export =
        KEEL.withEnvironment("FONTCONFIG_FILE", emptyConfiguration.toString())
            // The JDK caches the system's fonts in the home directory.
            .withEnvironment("JAVA_TOOL_OPTIONS", "-Duser.home=" + directory)
            .createProcessBuilder(List.of("export", "--data", data, "--format", "pdf"))
            .redirectOutput(pdf.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(export.waitFor()).isZero();
    assertThat(
            Launcher.runCommand(new ProcessBuilder("pdftotext", pdf.toString(), "-"))
                .requireSuccess()
                .replaceAll("\\s", ""))
        .contains("Impeller");
  }
}
