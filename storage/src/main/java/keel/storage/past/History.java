package keel.storage.past;

import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Release;
import keel.core.ReleasedContent;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.history.Releases;
import keel.storage.StorageException;
import keel.storage.StoredEdits;
import keel.storage.file.Compression;
import org.jspecify.annotations.Nullable;

/**
 * What a peer holds at one moment, from which earlier states are rebuilt. Used by one thread at a
 * time.
 *
 * @param isComplete whether {@code present} is {@linkplain Document#isComplete complete}
 */
public record History(DocumentSnapshot present, boolean isComplete, StoredEdits edits) {
  /** Call it on the thread of {@code document}. */
  public History(Document document, StoredEdits edits) {
    this(document.createSnapshot(), document.isComplete(), edits);
  }

  /** Returns whether an edit of {@code present} is not stored. Does no I/O. */
  public boolean hasGap() {
    return !edits.hasEdits(FixedVersion.EMPTY, present.getVersion());
  }

  /** Returns the version that {@code release} names, or null if its edit is not stored. */
  public @Nullable Version findVersion(Release release) {
    Edit edit = findEdit(release);
    return edit == null ? null : Releases.readVersion(edit);
  }

  /** Returns what {@code release} showed; null if its edit is not stored or predates format 4. */
  public @Nullable ReleasedContent findContent(Release release) {
    Edit edit = findEdit(release);
    byte[] content = edit == null ? null : Releases.readContent(edit);
    return content == null ? null : ReleasedContent.decode(Compression.decompress(content));
  }

  /** Returns {@code content} as the edit of a release holds it. */
  public static byte[] compressContent(ReleasedContent content) {
    return Compression.compress(content.encode());
  }

  private @Nullable Edit findEdit(Release release) {
    return edits.findEdits(List.of(release.id())).get(release.id());
  }

  /**
   * Returns the version that {@code release} names.
   *
   * @throws StorageException with {@code HISTORY_UNAVAILABLE} if its edit is not stored
   */
  public Version readVersion(Release release) {
    Version version = findVersion(release);
    if (version == null) {
      throw createUnavailable();
    }
    return version;
  }

  static StorageException createUnavailable() {
    return new StorageException(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "this peer lacks some of the history that leads to that state, and fetches it from other peers; retry when it has caught up");
  }
}
