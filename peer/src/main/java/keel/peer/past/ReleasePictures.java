package keel.peer.past;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import keel.core.Release;
import keel.core.document.BlobReferences;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The blobs that each release names. A state is scanned once, and a cache file keeps the result
 * after the state is evicted. Thread-safe; all methods but {@link #pollChange} block.
 *
 * <p>Layout: gzipped properties, from the key of a state to its space-separated hashes.
 */
public final class ReleasePictures {
  private static final String FILE_NAME = "release-pictures";

  private final StateReader states;
  private final DataDirectory directory;
  private final AtomicBoolean isOutdated = new AtomicBoolean();

  /** Guards {@link #isClosed} and the writes, so that a close does not wait for a scan. */
  private final Object writeLock = new Object();

  private boolean isClosed;
  private @Nullable Properties hashesByKey;

  ReleasePictures(Path dataDirectory, StateReader states) {
    this.states = states;
    directory = new DataDirectory(dataDirectory);
  }

  /** As {@link #findHashes}, for a stopped peer. Changes no file. */
  public static Set<String> findStoredHashes(Path dataDirectory, List<Release> releases) {
    ReleasePictures pictures =
        new ReleasePictures(dataDirectory, StateReader.createReadOnly(dataDirectory));
    pictures.close();
    return pictures.findHashes(releases);
  }

  void onStateStored() {
    isOutdated.set(true);
  }

  /** Returns whether a state has been stored since the last call. */
  public boolean pollChange() {
    return isOutdated.getAndSet(false);
  }

  synchronized boolean isScanned(Release release) {
    return loadCache().containsKey(StateReader.formatKey(release));
  }

  /** Returns the hashes of those {@code releases} whose state is stored or was scanned before. */
  public synchronized Set<String> findHashes(List<Release> releases) {
    Set<String> hashes = new HashSet<>();
    for (Release release : releases) {
      String key = StateReader.formatKey(release);
      if (!isScanned(release) && states.cache.listKeys().contains(key)) {
        scanState(key);
      }
      hashes.addAll(List.of(loadCache().getProperty(key, "").split(" ", -1)));
    }
    hashes.remove("");
    return hashes;
  }

  /** Ends the writes to the cache file. */
  void close() {
    synchronized (writeLock) {
      isClosed = true;
    }
  }

  private void scanState(String key) {
    try {
      Set<String> hashes = states.cache.readState(key, BlobReferences::findHashes);
      if (hashes != null) {
        loadCache().setProperty(key, String.join(" ", hashes));
        saveCache();
      }
    } catch (IOException | StorageException e) {
      // The next request for the release rebuilds its state, and the next run scans it again.
      System.getLogger("keel.peer")
          .log(
              System.Logger.Level.WARNING,
              "cannot record the pictures of " + key + ": " + e.getMessage());
    }
  }

  private Properties loadCache() {
    if (hashesByKey == null) {
      hashesByKey = readCacheFile();
    }
    return hashesByKey;
  }

  private Properties readCacheFile() {
    Properties properties = new Properties();
    try {
      byte[] content = directory.readSideFile(FILE_NAME);
      if (content != null) {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
          // The checksum is verified at the end of the stream.
          properties.load(new ByteArrayInputStream(input.readAllBytes()));
        }
      }
    } catch (IOException | StorageException ignored) {
      // The releases are scanned again.
    }
    return properties;
  }

  private void saveCache() throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(content)) {
      loadCache().store(output, null);
    }
    synchronized (writeLock) {
      if (!isClosed) {
        directory.writeSideFile(FILE_NAME, content.toByteArray());
      }
    }
  }
}
