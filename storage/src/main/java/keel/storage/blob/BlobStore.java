package keel.storage.blob;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import keel.core.Blob;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.Quarantine;
import org.jspecify.annotations.Nullable;

/**
 * The subdirectory with one file for each blob. Methods block, may be called on any thread and by
 * several processes, and report failures by {@link StorageException}. No intact blob of a saved
 * edit is ever deleted, since a deleted node, an old version or a release may name it.
 *
 * <p>The file {@code HASH} is an envelope of the hash and the media type, as strings, and the
 * content. The empty file {@code HASH.unsent} marks a blob that no other peer is known to store. An
 * import writes each blob as a {@link PendingBlob} before its edit, and publishes it afterwards.
 */
public final class BlobStore {
  public static final String DIRECTORY_NAME = "blobs";

  private static final String UNSENT_SUFFIX = ".unsent";
  private static final String OWNER_PREFIX = "manual-";

  /** The stored blobs, and those of them that are unsent. */
  public record Listing(List<String> hashes, Set<String> unsentHashes) {}

  private final Disk disk;
  private boolean isOwnerRecorded;

  /** The subdirectory is created by the first write. */
  public BlobStore(Path dataDirectory) {
    this(Disk.forDirectory(dataDirectory.resolve(DIRECTORY_NAME)));
  }

  public BlobStore(Disk disk) {
    this.disk = disk;
  }

  /** Deletes the temporary files that a crash has left. No write may be in progress. */
  public void deleteTemporaryFiles() {
    for (String name : Failures.call(disk::listFiles)) {
      if (name.endsWith(FileNames.TEMPORARY_SUFFIX)) {
        DiskFiles.deleteQuietly(disk, name);
      }
    }
  }

  /** Records, in the name of an empty file, the manual that the blobs belong to. */
  public synchronized void recordOwner(UUID manualId) {
    String name = OWNER_PREFIX + manualId;
    if (!isOwnerRecorded && !Failures.call(() -> hasFile(name))) {
      Failures.run(this::createDirectory);
      Failures.run(() -> commitFile(name, new byte[0]));
    }
    isOwnerRecorded = true;
  }

  /**
   * Refuses the blobs that a deleted manual has left, which would be sent to the peers of a new
   * one.
   */
  public void checkOwner(UUID manualId) {
    if (Failures.call(disk::listFiles).stream()
        .anyMatch(name -> name.startsWith(OWNER_PREFIX) && !name.equals(OWNER_PREFIX + manualId))) {
      throw new StorageException(
          StorageException.Code.MANUAL_EXISTS,
          disk
              + " holds the pictures of another manual; move it away, or name an empty data directory");
    }
  }

  public Listing listBlobs() {
    List<String> names = Failures.call(disk::listFiles);
    Set<String> nameSet = new HashSet<>(names);
    List<String> hashes = names.stream().filter(Blob::isHash).toList();
    return new Listing(
        hashes,
        hashes.stream()
            .filter(hash -> nameSet.contains(hash + UNSENT_SUFFIX))
            .collect(Collectors.toSet()));
  }

  /**
   * As {@link #listBlobs()}, with the pending blobs among {@code referencedHashes} as unsent, since
   * a crash may have interrupted their import after its edit.
   */
  public Listing listBlobs(Supplier<Set<String>> referencedHashes) {
    Set<String> unsentHashes = new TreeSet<>();
    listPendingBlobs().forEach(blob -> unsentHashes.add(blob.hash()));
    if (!unsentHashes.isEmpty()) {
      unsentHashes.retainAll(referencedHashes.get());
    }
    Listing published = listBlobs(); // Second, to include a blob that is being published.
    Set<String> hashes = new TreeSet<>(published.hashes);
    hashes.addAll(unsentHashes);
    unsentHashes.addAll(published.unsentHashes);
    return new Listing(List.copyOf(hashes), unsentHashes);
  }

  public List<PendingBlob> listPendingBlobs() {
    return PendingBlob.parseFileNames(Failures.call(disk::listFiles));
  }

  public List<PendingBlob> listPendingBlobs(String importName) {
    return listPendingBlobs().stream()
        .filter(blob -> blob.importName().equals(importName))
        .toList();
  }

  /** As {@link #listBlobs()}, and syncs the names, which a killed process may not have done. */
  public Listing listDurableBlobs() {
    Listing listing = listBlobs();
    if (!listing.hashes.isEmpty()) {
      Failures.run(disk::syncDirectory);
    }
    return listing;
  }

  /** Stores a blob of this device durably, in place of any damaged copy. A new one is unsent. */
  public void writeLocalBlob(Blob blob) {
    writeLocalBlobs(writer -> writer.accept(blob));
  }

  /**
   * As {@link #writeLocalBlob}, for each blob that {@code producer} passes on. None is listed
   * before all are written.
   */
  public void writeLocalBlobs(Consumer<Consumer<Blob>> producer) {
    writeBlobs(producer, this::publishLocalBlob);
  }

  /** Stores durably, as pending, each blob that {@code producer} passes on. */
  public void writePendingBlobs(String importName, Consumer<Consumer<Blob>> producer) {
    writeBlobs(
        producer,
        (hash, name) ->
            Failures.run(
                () -> publishFile(name, new PendingBlob(hash, importName).formatFileName())));
  }

  /** Has the effect of {@link #writeLocalBlob}, without writing the content again. */
  public void publishPendingBlob(PendingBlob blob) {
    publishLocalBlob(blob.hash(), blob.formatFileName());
  }

  /** Affects neither a published blob with the same hash, nor that of another import. */
  public void deletePendingBlob(PendingBlob blob) {
    DiskFiles.deleteQuietly(disk, blob.formatFileName());
  }

  /** Stores a blob from another peer durably. */
  public void writeReceivedBlob(Blob blob) {
    writeBlob(blob, false);
  }

  /** Records that another peer stores the blob. After a power loss it may be unsent again. */
  public void markSent(String hash) {
    DiskFiles.deleteQuietly(disk, hash + UNSENT_SUFFIX);
  }

  /**
   * Returns null if the blob is neither stored nor pending, and fails with {@code CORRUPT} if it is
   * damaged.
   */
  public @Nullable Blob readBlob(String hash) {
    String name = formatPath(hash);
    // The last read finds a blob that was published after the first.
    byte[] file =
        readFile(hash).or(() -> readPendingFile(hash)).or(() -> readFile(hash)).orElse(null);
    if (file == null) {
      return null;
    }
    ByteReader payload = FileFormat.BLOB.decodeEnvelope(name, file);
    Blob blob = Failures.call(() -> Failures.decode(name, () -> decodeBlob(payload)));
    if (!blob.sha256().equals(hash)) {
      throw Failures.createCorrupt(name, "it holds the blob " + blob.sha256());
    }
    return blob;
  }

  /** Renames a damaged blob to {@code damaged-N-HASH}, so that it counts as missing. */
  public synchronized void quarantineBlob(String hash) {
    Failures.run(() -> new Quarantine(disk).moveFiles(List.of(hash)));
  }

  /** Checks each blob against its checksum and its hash, and returns a message for each failure. */
  public List<String> verifyBlobs() {
    return listBlobs().hashes.stream()
        .map(hash -> Failures.findDamage(() -> verifyBlob(hash)))
        .filter(Objects::nonNull)
        .map(damage -> damage + "; a running peer fetches it again at its next read or scrub")
        .toList();
  }

  /** Copies every blob to the empty {@code target}, and verifies it. A failure leaves it empty. */
  public void copyTo(BlobStore target) {
    copyTo(target, listBlobs(), false, null);
  }

  /**
   * As {@link #copyTo(BlobStore)}, for {@code listing}; with {@code skipsDamaged}, a damaged blob
   * is no failure. The intact blobs of {@code previous} are linked instead.
   */
  public void copyTo(
      BlobStore target, Listing listing, boolean skipsDamaged, @Nullable BlobStore previous) {
    if (!Failures.call(target.disk::listFiles).isEmpty()) {
      throw new StorageException(
          StorageException.Code.MANUAL_EXISTS,
          target.disk + " is not empty; name a new or empty directory");
    }
    try {
      for (String hash : listing.hashes) {
        if (previous != null
            && target.linkBlob(previous, hash, listing.unsentHashes.contains(hash))) {
          continue;
        }
        if (skipsDamaged && Failures.findDamage(() -> verifyBlob(hash)) != null) {
          continue;
        }
        Blob blob = readBlob(hash);
        if (blob != null) {
          target.writeBlob(blob, listing.unsentHashes.contains(hash));
          target.verifyBlob(hash);
        }
      }
      if (previous != null && !listing.hashes.isEmpty()) {
        Failures.run(target::createDirectory);
        Failures.run(target.disk::syncDirectory);
      }
    } catch (StorageException e) {
      Failures.call(target.disk::listFiles)
          .forEach(name -> DiskFiles.deleteQuietly(target.disk, name));
      throw e;
    }
  }

  private boolean linkBlob(BlobStore source, String hash, boolean isUnsent) {
    if (!Failures.call(() -> source.hasFile(hash))
        || Failures.findDamage(() -> source.verifyBlob(hash)) != null) {
      return false;
    }
    Failures.run(this::createDirectory);
    boolean isLinked = disk.linkFile(source.disk, hash);
    if (isLinked && isUnsent) {
      Failures.run(() -> commitFile(hash + UNSENT_SUFFIX, new byte[0]));
    }
    return isLinked;
  }

  private void verifyBlob(String hash) {
    Blob blob = readBlob(hash);
    if (blob != null && !Blob.fromContent(blob.mediaType(), blob.bytes()).sha256().equals(hash)) {
      throw Failures.createCorrupt(formatPath(hash), "its content has another SHA-256");
    }
  }

  private Optional<byte[]> readFile(String name) {
    return Failures.call(() -> Optional.ofNullable(DiskFiles.readFileIfPresent(disk, name)));
  }

  private Optional<byte[]> readPendingFile(String hash) {
    return listPendingBlobs().stream()
        .filter(blob -> blob.hash().equals(hash))
        .flatMap(blob -> readFile(blob.formatFileName()).stream())
        .findFirst();
  }

  private void writeBlob(Blob blob, boolean isUnsent) {
    writeBlobs(writer -> writer.accept(blob), (hash, name) -> publishBlob(hash, name, isUnsent));
  }

  private void publishLocalBlob(String hash, String fileName) {
    publishBlob(hash, fileName, !Failures.call(() -> hasFile(hash)));
  }

  private void publishBlob(String hash, String fileName, boolean isUnsent) {
    if (isUnsent) {
      // The marker is durable first, so that no crash makes the blob count as sent.
      Failures.run(() -> commitFile(hash + UNSENT_SUFFIX, new byte[0]));
    }
    Failures.run(() -> publishFile(fileName, hash));
  }

  /** {@code publisher} takes each hash and the name of its temporary file. */
  private void writeBlobs(Consumer<Consumer<Blob>> producer, BiConsumer<String, String> publisher) {
    Map<String, String> temporaryNames = new LinkedHashMap<>();
    try {
      producer.accept(
          blob ->
              temporaryNames.computeIfAbsent(
                  blob.sha256(), _ -> Failures.call(() -> stageBlob(blob))));
      temporaryNames.forEach(publisher);
    } catch (RuntimeException e) {
      temporaryNames.values().forEach(name -> DiskFiles.deleteQuietly(disk, name));
      throw e;
    }
  }

  private String stageBlob(Blob blob) throws IOException {
    ByteWriter payload = new ByteWriter(blob.bytes().length + 4 * Blob.HASH_LENGTH);
    payload.writeString(blob.sha256());
    payload.writeString(blob.mediaType());
    payload.writeBytes(blob.bytes());
    createDirectory();
    return writeTemporaryFile(FileFormat.BLOB.encodeEnvelope(payload.toByteArray()));
  }

  /** The temporary name is unique, since two writers may store the same blob at once. */
  private String writeTemporaryFile(byte[] content) throws IOException {
    String temporaryName = UUID.randomUUID() + FileNames.TEMPORARY_SUFFIX;
    DiskFiles.writeFile(disk, temporaryName, content);
    return temporaryName;
  }

  private void commitFile(String name, byte[] content) throws IOException {
    publishFile(writeTemporaryFile(content), name);
  }

  private void publishFile(String temporaryName, String name) throws IOException {
    disk.renameFile(temporaryName, name);
    disk.syncDirectory();
  }

  /** Synchronized, so that no write is acknowledged while another thread still syncs the parent. */
  private synchronized void createDirectory() throws IOException {
    disk.createDirectory();
  }

  private boolean hasFile(String name) throws IOException {
    try {
      disk.openFile(name, false).close();
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static Blob decodeBlob(ByteReader payload) {
    String hash = payload.readString();
    String mediaType = payload.readString();
    return new Blob(hash, mediaType, payload.readBytes(payload.getEnd() - payload.getPosition()));
  }

  private static String formatPath(String hash) {
    return DIRECTORY_NAME + "/" + hash;
  }
}
