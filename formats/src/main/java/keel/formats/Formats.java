package keel.formats;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import keel.core.DocumentView;
import keel.core.Id;
import keel.formats.exporter.ManualIndex;
import keel.formats.exporter.XmlExporter;
import keel.formats.html.HtmlExporter;
import keel.formats.html.IndexedPage;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import keel.formats.importer.ImportScopes;
import keel.formats.importer.ImportedManual;
import keel.formats.importer.PictureImporter;
import keel.formats.importer.ProgressInput;
import keel.formats.importer.XmlImporter;
import keel.formats.jsonl.ExportScope;
import keel.formats.jsonl.HullSubset;
import keel.formats.jsonl.JsonLinesExporter;
import keel.formats.jsonl.JsonLinesImporter;
import keel.formats.pdf.PdfExporter;
import keel.formats.picture.BlobSource;
import keel.formats.site.SiteExporter;
import keel.formats.word.WordImporter;

/** The entry points of import and export, and the only dispatch on the format. */
public final class Formats {
  /** How far into a file its first ASCII character other than white space is looked for. */
  private static final int MAX_LEADING_BYTES = 4096;

  private static final int MAX_FILE_NAME_BYTES = 255;

  private Formats() {}

  public static ImportedManual importFile(Path file) throws IOException {
    return importFile(file, ImportOptions.DEFAULT);
  }

  /**
   * Reads a manual from an XML, JSON Lines, Word or ZIP {@code file}.
   *
   * @throws ImportException if the content is invalid
   */
  public static ImportedManual importFile(Path file, ImportOptions options) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, expected a file");
    }
    if (file.toString().matches("(?is).*\\.zip")) {
      return SourceArchive.importArchive(file, options);
    }
    try (InputStream input =
        new BufferedInputStream(
            new ProgressInput(Files.newInputStream(file), options.progressListener()))) {
      if (WordImporter.isWordFile(file, input)) {
        return WordImporter.importDocument(file, input, options);
      }
      return switch (peekFirstCharacter(input)) {
        case '<' -> XmlImporter.importDocument(file, input, options);
        case '{', '[', -1 -> readJsonLines(file, input);
        default ->
            file.toString().endsWith(".jsonl") ? readJsonLines(file, input) : rejectFile(file);
      };
    }
  }

  /**
   * As {@link #importFile}, or as a picture, for the {@code content} of a file named {@code
   * fileName}. It can refer to no other file.
   */
  public static ImportedManual importContent(
      String fileName, InputStream content, ImportOptions options) throws IOException {
    String name = fileName.replaceAll("[\\p{Cntrl}/\\\\:*?\"<>|]", "_");
    while (name.getBytes(StandardCharsets.UTF_8).length > MAX_FILE_NAME_BYTES) {
      name = name.substring(name.offsetByCodePoints(0, 1));
    }
    if (name.matches("[. ]*")) {
      throw new ImportException("name is \"" + fileName + "\", expected a file name");
    }
    try (TemporaryDirectory directory = new TemporaryDirectory("")) {
      Path file = directory.path.resolve(name);
      Files.copy(content, file);
      return directory.importFile(file, options);
    }
  }

  /**
   * As {@link #exportDocument(DocumentView, ExportRequest, BlobSource, OutputStream)}, for the
   * whole manual, with a placeholder for each picture.
   */
  public static void exportDocument(
      DocumentView document, ExportFormat format, ExportScope scope, OutputStream output)
      throws IOException {
    exportDocument(document, new ExportRequest(format, scope, null), BlobSource.EMPTY, output);
  }

  /**
   * Writes to {@code output}, which is flushed and stays open. Documents that hold the same edits
   * give the same bytes, except in PDF.
   */
  public static void exportDocument(
      DocumentView document, ExportRequest request, BlobSource blobs, OutputStream output)
      throws IOException {
    Id root = request.findRoot(document);
    switch (request.format()) {
      case JSONL ->
          JsonLinesExporter.writeSubtree(
              document,
              root,
              request.scope(),
              request.sideReader(),
              request.hull() == null
                  ? null
                  : new HullSubset(new ManualIndex(document, root, "", request.hull())),
              output);
      case XML ->
          XmlExporter.writeDocument(createIndex(document, root, request, blobs), blobs, output);
      case ZIP ->
          XmlExporter.writeArchive(createIndex(document, root, request, blobs), blobs, output);
      case HTML ->
          new HtmlExporter(
                  createIndex(document, root, request, blobs),
                  request.changeBars(),
                  request.statusFormatter(),
                  output)
              .writePage(blobs);
      case SITE ->
          new SiteExporter(
                  createIndex(document, root, request, blobs),
                  request.changeBars(),
                  request.statusFormatter(),
                  blobs,
                  output)
              .writeSite();
      case PDF -> {
        ManualIndex index = createIndex(document, root, request, blobs);
        IndexedPage page = new IndexedPage(index, request.changeBars(), request.statusFormatter());
        try (TemporaryDirectory directory = new TemporaryDirectory("")) {
          PdfExporter.writeDocument(index, page, blobs, directory.path, output);
        }
      }
    }
    output.flush();
  }

  /** Returns the SHA-256 of an export, in hexadecimal. */
  public static String hashExport(DocumentView document, ExportRequest request, BlobSource blobs) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      exportDocument(
          document,
          request,
          blobs,
          new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return HexFormat.of().formatHex(digest.digest());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform must provide SHA-256", e);
    }
  }

  /** Returns the hash that a release records: that of the visible manual in JSON Lines. */
  public static String hashManual(DocumentView document) {
    return hashExport(
        document,
        new ExportRequest(ExportFormat.JSONL, ExportScope.MANUAL, null),
        BlobSource.EMPTY);
  }

  private static ManualIndex createIndex(
      DocumentView document, Id root, ExportRequest request, BlobSource blobs) {
    ManualIndex index = new ManualIndex(document, root, request.caption(), request.hull());
    blobs.prepareBlobs(index.blobHashes);
    return index;
  }

  private static ImportedManual readJsonLines(Path file, InputStream input) throws IOException {
    ImportedManual manual = JsonLinesImporter.readManual(file, input);
    PictureImporter.addNamedBlobs(file, manual);
    return new ImportedManual(
        ImportScopes.bindScopes(manual.root()), manual.deletedIndexes(), manual.pictures());
  }

  /** Skips a byte order mark and the zero bytes of UTF-16; returns -1 if there is no character. */
  private static int peekFirstCharacter(InputStream input) throws IOException {
    input.mark(MAX_LEADING_BYTES);
    byte[] bytes = input.readNBytes(MAX_LEADING_BYTES);
    input.reset();
    for (byte value : bytes) {
      if (value > ' ') {
        return value;
      }
    }
    return -1;
  }

  private static ImportedManual rejectFile(Path file) throws ImportException {
    throw new ImportException(
        file,
        1,
        "the file is neither XML nor JSON Lines nor a Word document (.docx); Keel reads Markdown only as a topic of a DITA map");
  }
}
