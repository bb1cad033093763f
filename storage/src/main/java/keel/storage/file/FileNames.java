package keel.storage.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/** The names of the files in a data directory. */
public final class FileNames {
  public static final String MANIFEST = "manifest";

  /** The manifest of a manual whose creation or join has not committed. */
  public static final String PENDING_MANIFEST = "manifest.pending";

  public static final String CHECKPOINT = "checkpoint";
  public static final String TEMPORARY_SUFFIX = ".tmp";

  /** The kinds of numbered file. */
  public enum Kind {
    LOG("wal"),
    MIRROR("mirror"),
    CHECKPOINT_COPY("checkpoint"),
    EDITS("edits"),
    LIVE("live"),
    MEMORY("memory"),
    REPLIES("replies"),
    COMPOSED("composed"),
    SPARE("spare"),
    LIVE_SPARE("livespare"),
    MEMORY_SPARE("memoryspare");

    private final String extension;

    Kind(String extension) {
      this.extension = extension;
    }
  }

  /**
   * The name {@code NUMBER-PART.EXTENSION}. Only backfilled edit segments have a part above 0. A
   * merged edit segment is {@code NUMBER-PART+LAST_NUMBER-LAST_PART.edits}.
   *
   * @param tag unless 0, it precedes the extension in hexadecimal. It tells apart the files that
   *     two copies of a directory write at one position, so that copying one directory into the
   *     other overwrites no edit
   */
  public record Numbered(
      Kind kind, long number, int part, long lastNumber, int lastPart, long tag) {
    public Numbered(Kind kind, long number, long tag) {
      this(kind, number, 0, number, 0, tag);
    }

    @Override
    public String toString() {
      boolean isMerged = lastNumber != number || lastPart != part;
      return formatPosition(number, part)
          + (isMerged ? '+' + formatPosition(lastNumber, lastPart) : "")
          + (tag == 0 ? "" : '.' + Long.toHexString(tag))
          + '.'
          + kind.extension;
    }

    private static String formatPosition(long number, int part) {
      String digits = Long.toString(number);
      return "0".repeat(Math.max(0, 8 - digits.length())) + digits + '-' + part;
    }
  }

  private FileNames() {}

  public static String format(Kind kind, long number) {
    return new Numbered(kind, number, 0).toString();
  }

  /** Returns the parts of {@code name}, or null if it is not the name of a numbered file. */
  public static @Nullable Numbered parse(String name) {
    int hyphen = name.indexOf('-');
    int dot = name.indexOf('.');
    int lastDot = name.lastIndexOf('.');
    int plus = name.indexOf('+');
    int lastHyphen = name.lastIndexOf('-');
    for (Kind kind : Kind.values()) {
      if (hyphen > 0 && dot > hyphen && name.substring(lastDot + 1).equals(kind.extension)) {
        try {
          Numbered parsed =
              new Numbered(
                  kind,
                  Long.parseLong(name, 0, hyphen, 10),
                  Integer.parseInt(name, hyphen + 1, plus < 0 ? dot : plus, 10),
                  Long.parseLong(name, plus + 1, lastHyphen, 10),
                  Integer.parseInt(name, lastHyphen + 1, dot, 10),
                  dot == lastDot ? 0 : Long.parseUnsignedLong(name, dot + 1, lastDot, 16));
          return parsed.toString().equals(name) ? parsed : null;
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
          return null;
        }
      }
    }
    return null;
  }

  /** Returns the files of one kind, in ascending order of number and part. */
  public static List<Numbered> listNumbered(Disk disk, Kind kind) throws IOException {
    List<Numbered> files = new ArrayList<>();
    for (String name : disk.listFiles()) {
      Numbered file = name.endsWith(kind.extension) ? parse(name) : null;
      if (file != null && file.kind() == kind) {
        files.add(file);
      }
    }
    files.sort(Comparator.comparingLong(Numbered::number).thenComparingInt(Numbered::part));
    return files;
  }

  /** Returns whether storage uses {@code name} for a file of its own. */
  public static boolean isReserved(String name) {
    return name.equals(MANIFEST)
        || name.equals(PENDING_MANIFEST)
        || name.equals(CHECKPOINT)
        || parse(name) != null;
  }

  /** Returns whether {@code name} is an unfinished replacement of a reserved file. */
  public static boolean isTemporary(String name) {
    return name.endsWith(TEMPORARY_SUFFIX)
        && isReserved(name.substring(0, name.length() - TEMPORARY_SUFFIX.length()));
  }

  public static boolean isTableSpare(String name) {
    Numbered file = parse(name);
    return file != null && (file.kind() == Kind.LIVE_SPARE || file.kind() == Kind.MEMORY_SPARE);
  }
}
