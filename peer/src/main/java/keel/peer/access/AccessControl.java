package keel.peer.access;

import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.peer.access.Roster.Enrollment;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceId;
import keel.peer.link.DeviceKey;
import keel.peer.link.Exclusion;
import keel.peer.link.NettyTransport;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.Scheduler;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Holds a running peer's revocations and roster, enforces them on its transport and stores them.
 * Owned by the event loop once it is started.
 *
 * <p>A new state reaches the transport before it is sent to anyone. Every open link is therefore
 * admitted by the state, and the secrets, that it may be sent.
 */
public final class AccessControl {
  static final String REVOKED_MESSAGE =
      "this device has been revoked, so no member accepts its invitations or revocations; use another peer";
  static final String EXCLUDED_MESSAGE =
      "this device needs a new invitation, so no member accepts its invitations; use another peer";

  private final AccessFiles files;
  private final ExclusionFile exclusionFile;
  private final Roster roster;
  private final byte @Nullable [] invitationSecret;
  private final Scheduler scheduler;
  private final Executor worker;
  private final CompletableFuture<Void> keyReadiness = new CompletableFuture<>();
  private CompletableFuture<?> lastRevocation = CompletableFuture.completedFuture(true);
  private Runnable revocationListener = () -> {};
  private AccessState state;
  private AccessPolicy policy;
  private @Nullable NettyTransport transport;
  private @Nullable AccessGossip gossip;
  private @Nullable Enrollment ownEnrollment;

  /**
   * Reads the files of {@code directory}.
   *
   * @param secret that of the manifest, or of the invitation in a join
   * @param invitationSecret readmits this device if a revocation did not retain it
   * @param worker writes the files
   */
  public AccessControl(
      DataDirectory directory,
      UUID manualId,
      byte[] secret,
      byte @Nullable [] invitationSecret,
      Scheduler scheduler,
      Executor worker)
      throws AccessException {
    this.scheduler = scheduler;
    this.worker = worker;
    files = new AccessFiles(directory, manualId);
    exclusionFile = new ExclusionFile(directory);
    state = files.readState(secret, invitationSecret);
    roster = files.readRoster(state);
    this.invitationSecret = files.updateInvitationSecret(secret, invitationSecret);
    policy = state.createPolicy(this.invitationSecret);
  }

  /** {@code listener} runs after each new revocation has closed the links that it refuses. */
  public void setRevocationListener(Runnable listener) {
    revocationListener = listener;
  }

  public AccessPolicy getPolicy() {
    return policy;
  }

  /**
   * Starts {@code links}, whose other frames and events go to {@code listener}.
   *
   * @param sightingMillis as {@link keel.replication.engine.Replicator#getSightingMillis}
   * @param gossipLinks as {@link keel.replication.engine.Replicator#drawGossipLink}
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The transport retries until it has a key.
  public void startTransport(
      NettyTransport links,
      LinkListener listener,
      ToLongFunction<Link> sightingMillis,
      Supplier<@Nullable Link> gossipLinks,
      String deviceName) {
    transport = links;
    AccessGossip started =
        new AccessGossip(this, roster, links, listener, sightingMillis, scheduler);
    gossip = started;
    links
        .getOwnDevice()
        .thenAccept(id -> enrollSelf(id, Roster.sanitizeName(deviceName)))
        .thenRunAsync(() -> keyReadiness.complete(null), scheduler);
    links.setExclusionListener(
        () -> {
          exclusionFile.setExclusion(getOwnEnrollment().id(), links.getExclusion());
          worker.execute(this::writeFiles);
        });
    links.start(started, started::exchangeRevocations);
    if (state.hasRevocations()) {
      // Restores a copy that is missing, older or damaged.
      files.setPendingState(state);
      worker.execute(this::writeFiles);
    }
    started.schedulePeriodicExchange(gossipLinks);
  }

  /** Returns why this device was last refused, in any run, or null if it was admitted since. */
  public @Nullable Exclusion getExclusion() {
    return exclusionFile.getExclusion(ownEnrollment == null ? null : ownEnrollment.id());
  }

  public byte[] requireCurrentSecret() throws AccessException {
    requireNotRevoked();
    byte[] secret = state.requireCurrentSecret();
    if (isRefusedAs(Exclusion.NEEDS_INVITATION)) {
      throw new AccessException(EXCLUDED_MESSAGE);
    }
    return secret;
  }

  private void requireNotRevoked() throws AccessException {
    if (isRefusedAs(Exclusion.REVOKED)) {
      throw new AccessException(REVOKED_MESSAGE);
    }
  }

  /**
   * A refusal is unsigned and may come from the lost device, so it counts only without any link.
   */
  private boolean isRefusedAs(Exclusion exclusion) {
    return transport != null && getExclusion() == exclusion && !transport.hasAdmittedLink();
  }

  public List<Device> listDevices() {
    Set<DeviceId> linked = recordLinkedDevices();
    return roster.listDevices(policy, ownEnrollment == null ? null : ownEnrollment.id(), linked);
  }

  /** Records sightings in epoch milliseconds, by {@link DeviceId#high}. */
  public void recordSightings(Map<Long, Long> millisByKey) {
    for (Enrollment enrollment : roster.listEnrollments()) {
      roster.recordSighting(enrollment.id(), millisByKey.getOrDefault(enrollment.id().high(), 0L));
    }
  }

  /** Yields, on the event loop, whether the device key has loaded within {@code timeoutMillis}. */
  public CompletableFuture<Boolean> awaitDeviceKey(long timeoutMillis) {
    CompletableFuture<Boolean> result = keyReadiness.thenApply(_ -> true);
    scheduler.schedule(() -> result.complete(false), timeoutMillis);
    return result;
  }

  /**
   * Applies and sends a revocation, after {@link #awaitDeviceKey}. The result completes once it is
   * durable on this peer.
   */
  public CompletableFuture<RevocationRequest.Outcome> revokeDevices(RevocationRequest request) {
    CompletableFuture<RevocationRequest.Outcome> result =
        lastRevocation.thenComposeAsync(_ -> startRevocation(request), scheduler);
    lastRevocation = result.handle((_, _) -> true);
    return result;
  }

  /** A revocation is stored before it applies, so that a failure changes nothing. */
  private CompletableFuture<RevocationRequest.Outcome> startRevocation(RevocationRequest request) {
    try {
      boolean isRetry = state.hasSecretOf(request);
      RevocationRequest.Outcome outcome =
          request.classifyDevices(
              listDevices(), Instant.ofEpochMilli(scheduler.getWallClockMillis()), isRetry);
      if (isRetry) {
        return CompletableFuture.completedFuture(outcome);
      }
      requireNotRevoked();
      AccessState revoked =
          state.revokeDevices(
              request, collectIds(outcome.revoked()), collectIds(outcome.retained()));
      return CompletableFuture.runAsync(() -> files.writeCopies(revoked), worker)
          .thenRunAsync(() -> mergeState(new ByteReader(revoked.encode())), scheduler)
          .thenRunAsync(this::writeFiles, worker)
          .thenApply(_ -> outcome);
    } catch (AccessException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Stores the files on the calling thread. Call it before the transport closes. */
  public void close() {
    if (gossip != null) {
      gossip.stop();
    }
    if (ownEnrollment != null) {
      recordLinkedDevices();
      files.setPendingState(state);
      files.setPendingRoster(roster);
      writeFiles();
    }
  }

  /** Call it after {@link #awaitDeviceKey}. */
  public DeviceKey getDeviceKey() {
    return Objects.requireNonNull(transport).loadDeviceKey();
  }

  /**
   * Returns the public keys to which an exchange file for {@code recipient} is encrypted, since
   * their devices may lack the current secret.
   */
  public List<byte[]> listReaderKeys(Device recipient) throws AccessException {
    if (policy.isRevoked(recipient.id()) || recipient.status() == Device.Status.EXCLUDED) {
      throw new AccessException("a revocation refuses the device " + recipient.name());
    }
    if (!state.hasRevocations()) {
      var _ = state.requireCurrentSecret();
      return List.of();
    }
    List<byte[]> keys =
        roster.listPublicKeys(
            roster.listEnrollments().stream()
                .filter(next -> !policy.isRevoked(next.id()))
                .toList());
    if (keys.stream().map(DeviceId::fromPublicKey).noneMatch(recipient.id()::equals)) {
      throw new AccessException(
          "the public key of "
              + recipient.name()
              + " is unknown here; import an exchange file from it first");
    }
    return keys;
  }

  /** Returns the revocations, this device's membership proof and its enrollment. */
  public byte[] encodeCredentials() {
    ByteWriter writer = new ByteWriter(256);
    Encodings.writeField(writer, state.encode());
    Encodings.writeField(writer, policy.encodeProof(getDeviceKey().getEncodedPublicKey()));
    Enrollment.write(writer, getOwnEnrollment());
    return writer.toByteArray();
  }

  /**
   * Merges the revocations in the {@link #encodeCredentials} of the holder of {@code publicKey},
   * and returns its name if they and this peer's admit it, as on a link.
   */
  public String admitDevice(byte[] publicKey, byte[] credentials) throws AccessException {
    ByteReader reader = new ByteReader(credentials);
    AccessState previous = state;
    mergeState(new ByteReader(Encodings.readField(reader)));
    DeviceId ownId = getOwnEnrollment().id();
    if (!state.equals(previous) && policy.hasCurrentSecret() && !policy.isRevoked(ownId)) {
      exclusionFile.setExclusion(ownId, null); // The file has readmitted this device.
    }
    String refusal = policy.describeRefusal(publicKey, Encodings.readField(reader));
    DeviceId id = DeviceId.fromPublicKey(publicKey);
    if (refusal != null) {
      throw new AccessException("the writer " + id + " of the file is refused: " + refusal);
    }
    Enrollment claimed = Enrollment.read(reader);
    // A readmitted writer has proved the current secret, but enrolled under a retired one.
    long tag = policy.hasCurrentSecret() ? policy.computeEnrollmentTag(id) : claimed.tag();
    Objects.requireNonNull(gossip).addDevice(new Enrollment(id, claimed.name(), tag), 0);
    gossip.addPublicKey(publicKey);
    files.setPendingRoster(roster);
    return Roster.sanitizeName(claimed.name());
  }

  AccessState getState() {
    return state;
  }

  /** A link opens only after the device key has loaded. */
  Enrollment getOwnEnrollment() {
    return Objects.requireNonNull(ownEnrollment);
  }

  void mergeState(ByteReader reader) {
    AccessState merged = state.mergeEncoded(reader, false);
    if (!merged.equals(state)) {
      installState(merged);
    }
  }

  /** Marks this device as seen now, and returns those with an open link. */
  Set<DeviceId> recordLinkedDevices() {
    long nowMillis = scheduler.getWallClockMillis();
    Set<DeviceId> linked = new HashSet<>();
    if (transport != null && ownEnrollment != null) {
      linked.addAll(transport.listOpenLinks().values());
      roster.recordSighting(ownEnrollment.id(), nowMillis);
    }
    return linked;
  }

  void saveRoster() {
    files.setPendingRoster(roster);
    worker.execute(this::writeFiles);
  }

  boolean hasUnsavedFiles() {
    return files.hasPending();
  }

  private void installState(AccessState newState) {
    recordLinkedDevices();
    state = newState;
    policy = newState.createPolicy(invitationSecret);
    Objects.requireNonNull(transport).setAccessPolicy(policy);
    roster.applyPolicy(policy);
    enrollSelf(getOwnEnrollment().id(), getOwnEnrollment().name());
    files.setPendingState(newState);
    saveRoster();
    Objects.requireNonNull(gossip).broadcastState();
    revocationListener.run();
  }

  private void enrollSelf(DeviceId id, String name) {
    ownEnrollment = new Enrollment(id, name, policy.computeEnrollmentTag(id));
    Objects.requireNonNull(gossip).addDevice(ownEnrollment, scheduler.getWallClockMillis());
    gossip.addPublicKey(getDeviceKey().getEncodedPublicKey());
  }

  /** Blocks until the pending files are stored, or logs the failure. Callable on any thread. */
  public void writeFiles() {
    try {
      files.writePending();
      exclusionFile.writePending();
    } catch (StorageException e) {
      AccessFiles.logWarning("cannot save the devices and revocations: " + e.getMessage());
    }
  }

  private static Set<DeviceId> collectIds(List<Device> devices) {
    return devices.stream().map(Device::id).collect(Collectors.toSet());
  }
}
