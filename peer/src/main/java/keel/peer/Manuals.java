package keel.peer;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.core.Attribution;
import keel.core.Blob;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.document.BlobReferences;
import keel.formats.importer.ImportedManual;
import keel.formats.json.Json;
import keel.peer.access.AdminKey;
import keel.peer.access.Device;
import keel.peer.access.StoredAccess;
import keel.peer.api.admin.StatusJson;
import keel.peer.api.edit.ImportTarget;
import keel.peer.blob.PendingPictures;
import keel.peer.exchangefile.FileBacklogs;
import keel.peer.link.Addresses;
import keel.peer.link.DeviceId;
import keel.peer.link.DeviceKey;
import keel.peer.link.Exclusion;
import keel.peer.link.Invitation;
import keel.peer.link.NettyTransport;
import keel.peer.past.ReleasePictures;
import keel.peer.people.People;
import keel.peer.sync.Synchronizer;
import keel.replication.PeerAddress;
import keel.replication.ReplicationStatus;
import keel.storage.Manifest;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.StoredManual;
import keel.storage.VerificationReport;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import keel.storage.file.Failures;
import org.jspecify.annotations.Nullable;

/**
 * What the commands do with a data directory whose peer is not running. Storage reports its
 * failures by {@link StorageException}.
 */
public final class Manuals {
  /** Generous, since no rule tells for certain which interface is on the local network. */
  private static final int MAX_OWN_ADDRESS_COUNT = 12;

  private static final int MAX_OTHER_ADDRESS_COUNT = 5;

  private Manuals() {}

  /**
   * As {@link #createManual(Path, ImportedManual, AdminKey)}, for a manual that needs no
   * revocation.
   */
  public static int createManual(Path dataDirectory, ImportedManual manual) {
    return createManual(dataDirectory, manual, AdminKey.generate());
  }

  /** Creates the manual of {@code key}, with a new secret; returns its number of visible nodes. */
  public static int createManual(Path dataDirectory, ImportedManual manual, AdminKey key) {
    new BlobStore(dataDirectory).checkOwner(key.getManualId());
    if (!manual
        .pictures()
        .listHashes()
        .containsAll(new BlobStore(dataDirectory).listBlobs().hashes())) {
      throw new StorageException(
          StorageException.Code.MANUAL_EXISTS,
          dataDirectory.resolve(BlobStore.DIRECTORY_NAME)
              + " holds the pictures of another import; move it away, or name an empty data directory");
    }
    storePictures(dataDirectory, manual);
    DataDirectory directory = new DataDirectory(dataDirectory);
    directory.create(
        manual.root(), manual.deletedIndexes(), key.getManualId(), Thread::startVirtualThread);
    return directory.openReadOnly().document().getNodeCount();
  }

  /**
   * Makes the pictures of {@code manuals} durable, before the manual that names them is created.
   */
  static void storePictures(Path dataDirectory, ImportedManual... manuals) {
    new BlobStore(dataDirectory).writeLocalBlobs(writer -> readPictures(manuals, writer));
  }

  /**
   * Makes the pictures of {@code manuals} durable, but not yet part of the manual. The peer may be
   * running.
   */
  public static void storePendingPictures(
      Path dataDirectory, String importName, ImportedManual... manuals) {
    BlobStore blobs = new BlobStore(dataDirectory);
    try {
      blobs.writePendingBlobs(importName, writer -> readPictures(manuals, writer));
    } catch (RuntimeException e) {
      new PendingPictures(dataDirectory).discardImport(importName);
      throw e;
    }
  }

  private static void readPictures(ImportedManual[] manuals, Consumer<Blob> consumer) {
    try {
      for (ImportedManual manual : manuals) {
        manual.pictures().forEachBlob(consumer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Id saveWithPictures(
      Path dataDirectory, ImportedManual[] manuals, Supplier<Id> save) {
    PendingPictures pictures = new PendingPictures(dataDirectory);
    String importName = UUID.randomUUID().toString();
    storePendingPictures(dataDirectory, importName, manuals);
    Id edit;
    try {
      edit = save.get();
    } catch (RuntimeException e) {
      if (Failures.translate(e).getCode() != StorageException.Code.FAILED) {
        pictures.discardImport(importName);
      }
      throw e;
    }
    pictures.publishImport(importName);
    return edit;
  }

  /** Only a running peer checks a sign-in. */
  private static String authorizeOfflineEdit(Replica replica, String author) {
    if (new People(replica.getManifest().manualId())
        .withStatements(replica.getDocument().listStatements())
        .hasGrants()) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "this manual needs a signed-in author; start the peer with `keel serve`, and put the token of `keel sign-in` in KEEL_TOKEN");
    }
    return Attribution.encodeUnverified(author);
  }

  /**
   * Inserts {@code subtrees} as one durable edit, with the pictures of {@code manuals}, and returns
   * the edit's id. A refused edit leaves no picture.
   */
  public static Id importSubtrees(
      Path dataDirectory,
      String author,
      ImportTarget target,
      List<NodeContent> subtrees,
      ImportedManual... manuals) {
    PeerThreads threads = new PeerThreads();
    try {
      Replica replica =
          CompletableFuture.supplyAsync(
                  () -> new DataDirectory(dataDirectory).open(threads.getStorageEnvironment()),
                  threads)
              .join();
      try {
        return saveWithPictures(
            dataDirectory,
            manuals,
            () ->
                runOnOwner(
                        threads,
                        () ->
                            replica.submitEdit(
                                authorizeOfflineEdit(replica, author),
                                target.createOperations(replica.getDocument(), subtrees),
                                null))
                    .edit());
      } catch (CompletionException e) {
        if (e.getCause() instanceof StorageException cause
            && cause.getCode() == StorageException.Code.FAILED) {
          throw new StorageException(
              cause.getCode(),
              cause.getMessage()
                  + "; the import may or may not have taken effect, so check the manual before you repeat it",
              cause);
        }
        throw e;
      } finally {
        // An acknowledged import is saved even if closing fails.
        runOnOwner(threads, () -> replica.close().exceptionally(_ -> null));
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      threads.stopThreads();
    }
  }

  private static <T> T runOnOwner(PeerThreads threads, Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, threads).join();
  }

  /** Returns an invitation with the peer's last address and those of the peers that it knew. */
  public static String createInvitation(Path dataDirectory) throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    Manifest manifest = directory.requireManifest();
    StoredAccess.requireNotRefused(directory, findOwnId(dataDirectory));
    LastRun lastRun = LastRun.read(directory);
    return encodeInvitation(
        manifest.manualId(),
        StoredAccess.readCurrentSecret(directory, manifest),
        lastRun == null ? null : lastRun.advertisedAddress(),
        Synchronizer.listStoredAddresses(directory));
  }

  /**
   * Copies a manual, whose peer may be running, to an empty directory. The copy is a new device:
   * the private key, the HTTP token and the ports are not copied. Nor is a damaged picture.
   */
  public static VerificationReport copyManual(Path source, Path target) {
    return copyManual(source, target, null);
  }

  /**
   * As {@link #copyManual(Path, Path)}, with hard links to the unchanged files of {@code previous}.
   */
  public static VerificationReport copyManual(Path source, Path target, @Nullable Path previous) {
    return new ManualCopier(source, target, previous).copyManual();
  }

  /** As {@link #copyManual}, but repairs a copy of a damaged {@code backup}. */
  public static VerificationReport restoreManual(Path backup, Path target) throws IOException {
    return new ManualCopier(backup, target, null).restoreManual();
  }

  /** Merges the salvaged edits of a stopped peer without the lost edits for which they wait. */
  public static void mergeWaitingEdits(Path dataDirectory) {
    DataDirectory directory = new DataDirectory(dataDirectory);
    directory.removeLostPredecessors();
    ManualCopier.applySalvagedEdits(directory);
  }

  /** Returns the devices that the peer knew when it stopped. */
  public static List<Device> listDevices(Path dataDirectory) throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    return StoredAccess.readDevices(
        directory, directory.requireManifest(), findOwnId(dataDirectory));
  }

  /** Returns why the peer was last refused, or null if another has admitted it since. */
  public static @Nullable Exclusion readExclusion(Path dataDirectory) throws IOException {
    return StoredAccess.readExclusion(new DataDirectory(dataDirectory), findOwnId(dataDirectory));
  }

  private static @Nullable DeviceId findOwnId(Path dataDirectory) throws IOException {
    return DeviceKey.findId(dataDirectory.resolve(NettyTransport.DEVICE_KEY_FILE_NAME));
  }

  /** Writes the status as one JSON object, with the field names of {@code GET /status}. */
  public static void writeStatus(Path dataDirectory, OutputStream output) throws IOException {
    DataDirectory directory = new DataDirectory(dataDirectory);
    StoredManual manual = directory.openReadOnly();

    List<ReplicationStatus.Member> members = new ArrayList<>();
    long[] idCount = {0};
    manual.document().getVersion().forEachSite((_, counter) -> idCount[0] += counter);
    for (ReplicationStatus.Member member : Synchronizer.listStoredMembers(directory, idCount[0])) {
      if (member.deviceId() != manual.manifest().deviceId()) {
        members.add(member);
      }
    }
    List<Device> devices = listDevices(dataDirectory);
    int unsentEditCount = Synchronizer.countUnsentEdits(directory, manual);
    Set<String> missingHashes = BlobReferences.findHashes(manual.document().createSnapshot());
    BlobStore.Listing blobs = new BlobStore(dataDirectory).listBlobs(() -> missingHashes);
    if (BlobReferences.mayNameBlob(manual.document())) {
      missingHashes.addAll(
          ReleasePictures.findStoredHashes(
              dataDirectory, manual.document().getReleases().listAll()));
    }
    blobs.hashes().forEach(missingHashes::remove);
    try (JsonGenerator json = Json.createGenerator(output)) {
      json.writeStartObject();
      StatusJson.writeManual(
          json, manual.manifest(), manual.document(), manual.hasMemoryArea(), manual.hasHistory());
      json.writeNumberField("connectedPeerCount", 0);
      json.writeBooleanField("online", false);
      StatusJson.writeExclusion(json, readExclusion(dataDirectory));
      StatusJson.writeRepairNotes(json, directory.readRepairNotes());
      StatusJson.writeSizes(json, manual.sizes());
      json.writeNumberField("missingBlobCount", missingHashes.size());
      json.writeNumberField("unsentEditCount", unsentEditCount + blobs.unsentHashes().size());
      json.writeNumberField("unsentBlobCount", blobs.unsentHashes().size());
      StatusJson.writeMembers(
          json,
          Device.removeRevoked(members, devices),
          devices,
          FileBacklogs.readBacklogs(
              dataDirectory, devices, members, manual.document().getVersion()));
      json.writeEndObject();
    }
  }

  /** May block, because a wildcard {@code ownAddress} is expanded to the network interfaces. */
  static String encodeInvitation(
      UUID manualId,
      byte[] secret,
      @Nullable PeerAddress ownAddress,
      List<PeerAddress> otherAddresses) {
    Set<PeerAddress> addresses = new LinkedHashSet<>();
    if (ownAddress != null) {
      Addresses.listReachableAddresses(ownAddress).stream()
          .limit(MAX_OWN_ADDRESS_COUNT)
          .forEach(addresses::add);
    }
    otherAddresses.stream().limit(MAX_OTHER_ADDRESS_COUNT).forEach(addresses::add);
    List<String> texts = addresses.stream().map(PeerAddress::toString).toList();
    return new Invitation(manualId, secret, texts).encode();
  }
}
