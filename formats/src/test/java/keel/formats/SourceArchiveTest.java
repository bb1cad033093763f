package keel.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceArchiveTest {
  private static final int FLAGS_OFFSET = 6;
  private static final int CHECKSUM_OFFSET = 14;

  private static final String MODULE =
      "<dmodule><identAndStatusSection/><content>%s</content></dmodule>";
  private static final String WARNING_REFERENCE =
      "<warningsAndCautionsRef><warningRef id='w1' warningIdentNumber='w-001'/></warningsAndCautionsRef>";
  private static final String REPOSITORY =
      "<commonRepository><warningRepository><warningSpec><warningIdent warningIdentNumber='w-001'/><warningAndCautionPara>Hot oil.</warningAndCautionPara></warningSpec></warningRepository></commonRepository>";

  @TempDir Path directory;

  @Test
  void uncompressedEntryWithoutSizesInItsHeaderIsRead() throws IOException {
    assertThat(Formats.importFile(writeFile(createStreamedArchive())).root().label())
        .isEqualTo("50 Nm");
  }

  @Test
  void changedByteIsRefused() throws IOException {
    byte[] bytes = createStreamedArchive();
    bytes[new String(bytes, ISO_8859_1).indexOf("50 Nm")] = '6';

    assertThatThrownBy(() -> Formats.importFile(writeFile(bytes)))
        .hasMessageContaining("book.xml does not match its checksum");
  }

  @Test
  void moduleWithoutItsWarningRepositoryIsReported() throws IOException {
    Path file =
        Files.writeString(directory.resolve("DMC-A.xml"), MODULE.formatted(WARNING_REFERENCE));
    assertThat(Formats.importFile(file).warnings())
        .singleElement()
        .asString()
        .contains("warning w-001");

    Files.writeString(file, MODULE.formatted(WARNING_REFERENCE + REPOSITORY));
    assertThat(Formats.importFile(file).warnings()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Only a publication module names the files that belong together.",
      symptom = "the archive has several main files")
  void moduleIsImportedWithTheRepositoryBesideIt() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(output)) {
      for (String content : List.of(WARNING_REFERENCE, REPOSITORY)) {
        zip.putNextEntry(new ZipEntry(content.equals(REPOSITORY) ? "DMC-B.xml" : "DMC-A.xml"));
        zip.write(MODULE.formatted(content).getBytes(ISO_8859_1));
      }
    }

    assertThat(WordFixture.printManual(Formats.importFile(writeFile(output.toByteArray()))))
        .contains("Hot oil.");
  }

  private Path writeFile(byte[] bytes) throws IOException {
    return Files.write(directory.resolve("book.zip"), bytes);
  }

  /** As a writer that cannot seek, leaves the checksum and sizes out of the entry's header. */
  private static byte[] createStreamedArchive() throws IOException {
    byte[] content = "<book><title>50 Nm</title></book>".getBytes(ISO_8859_1);
    CRC32 checksum = new CRC32();
    checksum.update(content);
    ZipEntry entry = new ZipEntry("book.xml");
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(content.length);
    entry.setCrc(checksum.getValue());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(output)) {
      zip.putNextEntry(entry);
      zip.write(content);
    }
    ByteBuffer bytes = ByteBuffer.wrap(output.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    return bytes.putShort(FLAGS_OFFSET, (short) 8).put(CHECKSUM_OFFSET, new byte[12]).array();
  }
}
