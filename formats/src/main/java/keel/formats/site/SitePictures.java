package keel.formats.site;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import keel.formats.html.HtmlWriter;
import keel.formats.picture.BlobSource;
import keel.formats.picture.PictureFiles;
import keel.formats.picture.PictureType;
import keel.formats.xml.TextOutput;
import keel.formats.xml.ZipWriter;

/** Writes each picture of a site once, at its first use. */
final class SitePictures {
  private final BlobSource blobs;
  private final ZipWriter archive;
  private final Set<String> writtenPaths = new HashSet<>();

  SitePictures(BlobSource blobs, ZipWriter archive) {
    this.blobs = blobs;
    this.archive = archive;
  }

  /** Returns the serializer of a page with {@code baseUrl}. */
  HtmlWriter createWriter(TextOutput output, String baseUrl) {
    return new HtmlWriter(output, blobs) {
      @Override
      protected String resolvePictureUri(String hash, byte[] content) throws IOException {
        return addPicture(hash, content, baseUrl);
      }
    };
  }

  /**
   * Returns the URL of the picture for a page with {@code baseUrl}. An SVG stays a {@code data:}
   * URI, because a browser runs the scripts in an SVG file that is opened by itself.
   */
  private String addPicture(String hash, byte[] content, String baseUrl) throws IOException {
    if (PictureType.detectType(content) == PictureType.SVG) {
      return PictureFiles.formatDataUri(content);
    }
    String path = PictureFiles.DIRECTORY_NAME + "/" + PictureType.formatFileName(hash, content);
    if (writtenPaths.add(path)) {
      archive.writeEntry(path, content);
    }
    return baseUrl + path;
  }
}
