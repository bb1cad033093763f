package keel.formats.picture;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.Blob;
import org.jspecify.annotations.Nullable;

/** Converts between blobs, files and {@code data:} URIs. */
public final class PictureFiles {
  /** The directory, beside an exported file, of the pictures that have no imported path. */
  public static final String DIRECTORY_NAME = "pictures";

  private static final Pattern DATA_URI_PREFIX = Pattern.compile("data:[^,]*;base64,");

  /** The content is not a picture that Keel stores. The message completes "the file X". */
  public static final class UnsupportedException extends IOException {
    UnsupportedException(String reason) {
      super(reason);
    }
  }

  private PictureFiles() {}

  public static Blob readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readPicture(input);
    }
  }

  public static Blob readPicture(InputStream input) throws IOException {
    return createBlob(input.readNBytes(Blob.MAX_BYTES + 1));
  }

  /** Returns null if {@code uri} is not a {@code data:} URI in Base64. */
  public static @Nullable Blob parseDataUri(String uri) throws UnsupportedException {
    Matcher prefix = DATA_URI_PREFIX.matcher(uri);
    try {
      return prefix.lookingAt()
          ? createBlob(Base64.getMimeDecoder().decode(uri.substring(prefix.end())))
          : null;
    } catch (IllegalArgumentException e) {
      throw new UnsupportedException("is not valid Base64");
    }
  }

  /** The media type depends on {@code content} alone, so that all peers export the same bytes. */
  public static String formatDataUri(byte[] content) {
    PictureType type = PictureType.detectType(content);
    return "data:"
        + (type == null ? "application/octet-stream" : type.getMediaType())
        + ";base64,"
        + Base64.getEncoder().encodeToString(content);
  }

  private static Blob createBlob(byte[] content) throws UnsupportedException {
    PictureType type = PictureType.detectType(content);
    if (type == null) {
      throw new UnsupportedException("has an unsupported type, " + PictureType.EXPECTED_TYPES);
    }
    if (content.length > Blob.MAX_BYTES) {
      throw new UnsupportedException(
          "exceeds the limit of " + (Blob.MAX_BYTES >> 20) + " MB for a picture");
    }
    return Blob.fromContent(type.getMediaType(), content);
  }
}
