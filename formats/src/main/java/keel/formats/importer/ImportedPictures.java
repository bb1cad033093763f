package keel.formats.importer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import keel.core.Blob;
import keel.formats.picture.PictureFiles;
import org.jspecify.annotations.Nullable;

/**
 * The pictures that an import refers to. A file is read again when it is stored, to bound the heap.
 */
public final class ImportedPictures {
  private final Map<Path, String> hashesByFile = new LinkedHashMap<>();
  private final Map<String, Blob> embeddedBlobs = new LinkedHashMap<>();
  private final Set<String> warnings = new LinkedHashSet<>();

  /** Adds a file, and returns its hash. */
  public String addFile(Path file) throws IOException {
    String hash = hashesByFile.get(file);
    if (hash == null) {
      hash = PictureFiles.readFile(file).sha256();
      hashesByFile.put(file, hash);
    }
    return hash;
  }

  public void addEmbeddedBlob(Blob blob) {
    embeddedBlobs.put(blob.sha256(), blob);
  }

  public void addWarning(String message) {
    warnings.add(message);
  }

  /** Returns a message for each picture that stays a mere reference. */
  public List<String> listWarnings() {
    return List.copyOf(warnings);
  }

  public Set<String> listHashes() {
    Set<String> hashes = new LinkedHashSet<>(embeddedBlobs.keySet());
    hashes.addAll(hashesByFile.values());
    return hashes;
  }

  /** Passes each picture to {@code consumer}. */
  public void forEachBlob(Consumer<Blob> consumer) throws IOException {
    embeddedBlobs.values().forEach(consumer);
    for (Map.Entry<Path, String> file : hashesByFile.entrySet()) {
      Blob blob = PictureFiles.readFile(file.getKey());
      if (!blob.sha256().equals(file.getValue())) {
        throw new IOException(file.getKey() + " changed during the import");
      }
      consumer.accept(blob);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ImportedPictures pictures
        && hashesByFile.equals(pictures.hashesByFile)
        && embeddedBlobs.keySet().equals(pictures.embeddedBlobs.keySet())
        && warnings.equals(pictures.warnings);
  }

  @Override
  public int hashCode() {
    return Objects.hash(hashesByFile, embeddedBlobs.keySet(), warnings);
  }
}
