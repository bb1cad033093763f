package keel.storage.repair;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.segment.SiteRanges;

/**
 * The intact edits and replies that one repair took from the files that it set aside.
 *
 * <p>Layout, in two {@link FileFormat} envelopes: the manual id; the counted, length-prefixed
 * replies; then for each step a byte (0: barrier, 1: edit, 2: barrier with a composition, 3:
 * unordered barrier) and its length-prefixed fields.
 *
 * @param steps in causal order; each may be passed only after all earlier ones
 */
public record SalvageFile(UUID manualId, List<byte[]> replies, List<SalvageFile.Step> steps) {
  private static final String PREFIX = "salvage-";
  private static final String UNSENT_SUFFIX = ".unsent";

  /** An element of the causal order. */
  public sealed interface Step {}

  /**
   * Stands for edits that are not stored as such: the last counter of each range must be held
   * before the next step.
   *
   * @param composition supplies them; empty if another peer must
   * @param isOrdered false if some of them may depend on edits that no earlier step has
   */
  public record Barrier(SiteRanges required, byte[] composition, boolean isOrdered)
      implements Step {
    Barrier(SiteRanges required) {
      this(required, new byte[0]);
    }

    Barrier(SiteRanges required, byte[] composition) {
      this(required, composition, true);
    }

    Barrier(Version required) {
      this(SiteRanges.subtract(required, FixedVersion.EMPTY));
    }
  }

  /** An intact edit. */
  public record Salvaged(Edit edit) implements Step {}

  public static boolean isSalvageName(String name) {
    return name.startsWith(PREFIX) && !name.endsWith(FileNames.TEMPORARY_SUFFIX);
  }

  /** Returns whether the file {@code name} has had edits that its replica lacked. */
  public static boolean isUnsentName(String name) {
    return name.endsWith(UNSENT_SUFFIX);
  }

  /** Renames a file so that {@link #isUnsentName} holds, and returns its resulting name. */
  public static String markUnsent(Disk disk, String name) {
    if (isUnsentName(name)) {
      return name;
    }
    try {
      disk.renameFile(name, name + UNSENT_SUFFIX);
      return name + UNSENT_SUFFIX;
    } catch (IOException e) {
      return name; // The mark only adds redundancy, so a failure must not prevent a start.
    }
  }

  /** Returns the edits that every step requires and that this file cannot supply. */
  public SiteRanges collectPredecessors() {
    SiteRanges predecessors = new SiteRanges();
    for (Step step : steps) {
      if (!(step instanceof Barrier barrier) || barrier.composition().length > 0) {
        break;
      }
      predecessors.addEncoded(barrier.required().encode());
    }
    return predecessors;
  }

  /** Returns the names in ascending order of number. */
  public static List<String> listNames(Disk disk) throws IOException {
    List<String> names = new ArrayList<>(disk.listFiles());
    names.removeIf(name -> !isSalvageName(name));
    names.sort(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
    return names;
  }

  public static SalvageFile read(Disk disk, String name) throws IOException {
    ByteReader reader = FileFormat.SALVAGE.decodeTwice(name, DiskFiles.readFile(disk, name));
    return Failures.decode(name, () -> decode(reader));
  }

  /** Writes a new file durably. */
  void write(Disk disk) throws IOException {
    ByteWriter writer = new ByteWriter(1024);
    writer.writeLong(manualId.getMostSignificantBits());
    writer.writeLong(manualId.getLeastSignificantBits());
    writer.writeVarint(replies.size());
    replies.forEach(reply -> Encodings.writeField(writer, reply));
    for (Step step : steps) {
      switch (step) {
        case Salvaged salvaged -> {
          writer.writeByte(1);
          Encodings.writeField(writer, salvaged.edit().bytes());
        }
        case Barrier barrier -> {
          writer.writeByte(barrier.isOrdered() ? 2 : 3);
          Encodings.writeField(writer, barrier.required().encode());
          Encodings.writeField(writer, barrier.composition());
        }
      }
    }
    // The hash keeps another copy of the directory from having this name for other content.
    byte[] payload = writer.toByteArray();
    String name =
        PREFIX
            + (listNames(disk).size() + 1)
            + "."
            + HexFormat.of().toHexDigits(Arrays.hashCode(payload));
    DiskFiles.replaceFile(disk, name, FileFormat.SALVAGE.encodeTwice(payload));
    disk.syncDirectory();
  }

  private static SalvageFile decode(ByteReader reader) {
    UUID manualId = new UUID(reader.readLong(), reader.readLong());
    List<byte[]> replies = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      replies.add(Encodings.readField(reader));
    }
    List<Step> steps = new ArrayList<>();
    while (reader.hasRemaining()) {
      int type = reader.readInt(3);
      byte[] field = Encodings.readField(reader);
      steps.add(
          type == 1
              ? new Salvaged(Edit.parse(field))
              : new Barrier(
                  SiteRanges.decode(field),
                  type == 0 ? new byte[0] : Encodings.readField(reader),
                  type != 3));
    }
    return new SalvageFile(manualId, replies, steps);
  }
}
