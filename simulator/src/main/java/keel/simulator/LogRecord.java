package keel.simulator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.log.LogFormat;
import keel.storage.segment.SiteRanges;

/**
 * A valid record of a log.
 *
 * @param content its bytes, one character each
 * @param edits those that it holds, also in a composition
 */
record LogRecord(
    int offset, String content, SiteRanges edits, boolean isSyncMarker, boolean isLocalEdit) {
  /** Returns the valid prefix of the log {@code name}, whose bytes are {@code log}. */
  static List<LogRecord> parseLog(String name, String log, int deviceId) {
    LogFormat format =
        new LogFormat(deviceId, Objects.requireNonNull(FileNames.parse(name)).number());
    byte[] bytes = log.getBytes(StandardCharsets.ISO_8859_1);
    List<LogRecord> records = new ArrayList<>();
    int offset = FileFormat.HEADER_BYTES;
    for (LogFormat.Entry entry; (entry = format.decodeRecord(bytes, offset, 0)) != null; ) {
      SiteRanges edits = new SiteRanges();
      entry.edits().forEach(edits::addEdit);
      if (entry.composition() != null) {
        edits.addEncoded(entry.composition().gained());
      }
      String content = log.substring(offset, offset + entry.byteCount());
      records.add(
          new LogRecord(
              offset, content, edits, entry.durableOffset() > 0, entry.dependencies() != null));
      offset += entry.byteCount();
    }
    return records;
  }
}
