package keel.formats.word.poi;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.StreamSupport;
import java.util.zip.CRC32;
import keel.formats.importer.ImportException;
import keel.formats.importer.ProgressInput;
import keel.formats.word.Archive;
import keel.formats.word.Part;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.poi.openxml4j.exceptions.InvalidFormatException;
import org.apache.poi.openxml4j.opc.OPCPackage;
import org.apache.poi.openxml4j.opc.PackagePart;
import org.apache.poi.openxml4j.opc.PackageRelationship;
import org.apache.poi.openxml4j.opc.TargetMode;
import org.apache.poi.openxml4j.util.ZipFileZipEntrySource;
import org.apache.poi.openxml4j.util.ZipSecureFile;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a Word file and their relationships with POI's package layer. */
public final class PoiArchive implements Archive {
  private static final int MAX_ENTRY_COUNT = 100_000;

  static {
    // The expanded size is limited instead: POI's defaults refuse 1,000 pictures or a uniform
    // table.
    ZipSecureFile.setMinInflateRatio(0);
    ZipSecureFile.setMaxFileCount(MAX_ENTRY_COUNT);
  }

  /** Created by reflection. */
  public static final class FileOpener implements Archive.Opener {
    @Override
    public Archive openFile(Path file, long maxExpandedBytes, LongConsumer progressListener)
        throws IOException {
      return PoiArchive.openFile(file, maxExpandedBytes, progressListener);
    }
  }

  private final class PoiPart implements Part {
    private final PackagePart part;

    private PoiPart(PackagePart part) {
      this.part = part;
    }

    @Override
    public String getFileName() {
      return part.getPartName().getName().replaceFirst(".*/", "");
    }

    @Override
    public InputStream openContent() throws IOException {
      return new ProgressInput(part.getInputStream(), progressListener);
    }

    @Override
    public List<Part> listRelatedParts(String type) throws IOException {
      List<Part> parts = new ArrayList<>();
      try {
        for (PackageRelationship relationship : listRelationships(type)) {
          parts.add(new PoiPart(part.getRelatedPart(relationship)));
        }
      } catch (InvalidFormatException | IllegalArgumentException e) {
        throw new IOException("its " + type + " part is missing", e);
      }
      return parts;
    }

    @Override
    public @Nullable Part findPart(String relationshipId) {
      PackageRelationship relationship = findRelationship(relationshipId);
      try {
        return relationship == null || relationship.getTargetMode() == TargetMode.EXTERNAL
            ? null
            : new PoiPart(part.getRelatedPart(relationship));
      } catch (InvalidFormatException | IllegalArgumentException e) {
        return null;
      }
    }

    @Override
    public String getTargetUri(String relationshipId) {
      PackageRelationship relationship = findRelationship(relationshipId);
      return relationship == null ? "" : relationship.getTargetURI().toString();
    }

    @Override
    public boolean hasRelationship(String type) throws IOException {
      return !listRelationships(type).isEmpty();
    }

    private List<PackageRelationship> listRelationships(String type) throws IOException {
      try {
        return StreamSupport.stream(part.getRelationships().spliterator(), false)
            .filter(relationship -> relationship.getRelationshipType().endsWith("/" + type))
            .toList();
      } catch (InvalidFormatException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    private @Nullable PackageRelationship findRelationship(String id) {
      return id.isEmpty() ? null : part.getRelationship(id);
    }
  }

  private final OPCPackage archive;
  private final LongConsumer progressListener;

  private PoiArchive(OPCPackage archive, LongConsumer progressListener) {
    this.archive = archive;
    this.progressListener = progressListener;
  }

  private static PoiArchive openFile(
      Path file, long maxExpandedBytes, LongConsumer progressListener) throws IOException {
    // Given a path, POI would read what is left of a truncated archive.
    ZipSecureFile zip;
    try {
      zip = new ZipSecureFile(file.toFile());
    } catch (IOException e) {
      throw new IOException("its ZIP archive is incomplete or invalid", e);
    }
    try {
      checkEntries(file, zip, maxExpandedBytes);
      if (zip.getEntry("[Content_Types].xml") == null) {
        throw new ImportException(
            file + ": the ZIP archive is not a Word document; unpack it, and import its main file");
      }
      return new PoiArchive(OPCPackage.open(new ZipFileZipEntrySource(zip)), progressListener);
    } catch (IOException | InvalidFormatException | RuntimeException e) {
      zip.close();
      throw e instanceof IOException failure ? failure : new IOException(e.getMessage(), e);
    }
  }

  /** POI verifies no checksum, and one changed bit can change a number. */
  private static void checkEntries(Path file, ZipSecureFile zip, long maxExpandedBytes)
      throws IOException {
    List<ZipArchiveEntry> entries = Collections.list(zip.getEntries());
    double byteCount = entries.stream().mapToDouble(ZipArchiveEntry::getSize).sum();
    if (byteCount > maxExpandedBytes || entries.size() > MAX_ENTRY_COUNT) {
      throw new ImportException(
          "%s: the document expands to %.0f bytes in %d parts, expected at most %d bytes and %d parts; divide it in Word"
              .formatted(file, byteCount, entries.size(), maxExpandedBytes, MAX_ENTRY_COUNT));
    }
    byte[] buffer = new byte[1 << 16];
    for (ZipArchiveEntry entry : entries) {
      CRC32 checksum = new CRC32();
      long remainingBytes = entry.getSize();
      try (InputStream input = zip.getInputStream(entry)) {
        for (int count; remainingBytes >= 0 && (count = input.read(buffer)) >= 0; ) {
          checksum.update(buffer, 0, count);
          remainingBytes -= count;
        }
      }
      if (remainingBytes != 0 || checksum.getValue() != entry.getCrc()) {
        throw new IOException(entry.getName() + " does not match its checksum");
      }
    }
  }

  @Override
  public Part getMainPart() throws IOException {
    for (PackageRelationship relationship : archive.getRelationships()) {
      PackagePart part =
          relationship.getRelationshipType().endsWith("/officeDocument")
              ? archive.getPart(relationship)
              : null;
      if (part != null) {
        return new PoiPart(part);
      }
    }
    throw new IOException("it has no main part");
  }

  @Override
  public void close() {
    archive.revert();
  }
}
