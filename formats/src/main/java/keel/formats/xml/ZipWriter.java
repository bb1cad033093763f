package keel.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDateTime;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Streams a ZIP archive whose bytes depend only on the paths and contents of its entries. */
public final class ZipWriter {
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private final ZipOutputStream archive;

  public ZipWriter(OutputStream output) {
    archive = new ZipOutputStream(output);
  }

  /** The entry is not compressed, because the output of DEFLATE depends on the zlib version. */
  public void writeEntry(String path, byte[] content) throws IOException {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    ZipEntry entry = new ZipEntry(path);
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(content.length);
    entry.setCrc(checksum.getValue());
    entry.setTimeLocal(ENTRY_TIME);
    archive.putNextEntry(entry);
    archive.write(content);
  }

  public void writeEntry(String path, String text) throws IOException {
    writeEntry(path, text.getBytes(UTF_8));
  }

  /** Writes the central directory. The output stream stays open. */
  public void finishArchive() throws IOException {
    archive.finish();
  }
}
