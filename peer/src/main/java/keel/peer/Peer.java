package keel.peer;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import keel.peer.access.AccessControl;
import keel.peer.api.Api;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.context.NetworkControl;
import keel.peer.api.context.TextMergeQueue;
import keel.peer.api.events.EventStream;
import keel.peer.api.metrics.EditMetrics;
import keel.peer.http.Exchange;
import keel.peer.http.Router;
import keel.peer.link.Addresses;
import keel.peer.link.InvalidInvitationException;
import keel.peer.link.Invitation;
import keel.peer.past.PastStates;
import keel.peer.sync.Synchronizer;
import keel.replication.PeerAddress;
import keel.replication.ReplicationListener;
import keel.storage.Manifest;
import keel.storage.OpenedManual;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageEnvironment;
import keel.storage.StorageException;
import keel.storage.blob.BlobStore;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * A running peer: starts its parts in order and stops them in reverse. The public methods are
 * thread-safe and block, so none may be called on the event loop.
 *
 * <p>The directory's lock is taken first and released last, so that only the running peer ever
 * writes or removes the endpoint file.
 */
public final class Peer implements AutoCloseable {
  private static final int MAINTENANCE_INTERVAL_MILLIS = 1000;

  private final PeerOptions options;
  private final DataDirectory directory;
  private final PeerThreads threads = new PeerThreads();
  private final Observer observer = new Observer();
  private final Object endpointFileLock = new Object();
  private final CompletableFuture<Void> startEnd = new CompletableFuture<>();
  private final CountDownLatch termination = new CountDownLatch(1);

  private volatile @Nullable PeerNetwork network;
  private volatile @Nullable Replica replica;
  private volatile @Nullable EventStream events;
  private volatile @Nullable PastStates pastStates;
  private volatile @Nullable Router routes;
  private volatile @Nullable Endpoint endpoint;
  private volatile @Nullable Throwable failure;
  private volatile boolean isClosing;

  /** The offline switch at the start and, once the peer has stopped, at its end. */
  private volatile boolean isOnline;

  private Peer(PeerOptions options, DataDirectory directory, boolean isOnline) {
    this.isOnline = isOnline;
    this.options = options;
    this.directory = directory;
  }

  /**
   * Starts a peer and returns once it can be read and edited and has written its endpoint file.
   * With an empty data directory that includes the join, which waits for a reachable peer.
   *
   * @throws IOException with a message for the user; nothing is left running
   */
  public static Peer start(PeerOptions options) throws IOException, InterruptedException {
    return start(options, true);
  }

  /** With {@code isOnline} false the peer works offline, unless it must join. */
  public static Peer start(PeerOptions options, boolean isOnline)
      throws IOException, InterruptedException {
    return start(options, new DataDirectory(options.dataDirectory()), isOnline);
  }

  /** As {@link #start(PeerOptions)}, with the manual's files in {@code directory}. */
  static Peer start(PeerOptions options, DataDirectory directory)
      throws IOException, InterruptedException {
    return start(options, directory, true);
  }

  private static Peer start(PeerOptions options, DataDirectory directory, boolean isOnline)
      throws IOException, InterruptedException {
    Peer peer = new Peer(options, directory, isOnline);
    try {
      peer.startParts();
      return peer;
    } catch (StorageException | InvalidInvitationException e) {
      if (peer.replica != null
          && e instanceof StorageException damage
          && damage.getCode() == StorageException.Code.CORRUPT) {
        throw new RepairNeededException(damage, peer.isOnline);
      }
      throw new IOException(e.getMessage(), e);
    } finally {
      if (peer.endpoint == null) {
        peer.close();
      }
      peer.startEnd.complete(null);
    }
  }

  public Endpoint getEndpoint() {
    return Objects.requireNonNull(endpoint);
  }

  /** Returns {@link Router#listRoutes}, which the tests compare with the OpenAPI file. */
  List<String> listRoutes() {
    return Objects.requireNonNull(routes).listRoutes();
  }

  /**
   * Blocks until the peer has stopped.
   *
   * @throws RepairNeededException if it stopped because a file is damaged
   * @throws IOException if it stopped because its log could not be made durable
   */
  public void awaitTermination() throws IOException, InterruptedException {
    termination.await();
    Throwable cause = failure;
    if (cause instanceof StorageException damage
        && damage.getCode() == StorageException.Code.CORRUPT) {
      throw new RepairNeededException(damage, isOnline);
    }
    if (cause != null) {
      throw new IOException(cause.getMessage(), cause);
    }
  }

  /** Stops the peer, makes its log durable and removes its endpoint file. Idempotent. */
  @Override
  public synchronized void close() {
    if (isClosing) {
      return;
    }
    isClosing = true;
    try {
      if (endpoint != null) {
        deleteEndpointFile();
      }
      CompletableFuture.completedFuture(null)
          .thenComposeAsync(_ -> awaitLastWords(), threads)
          .thenComposeAsync(_ -> stopParts(), threads)
          .join();
    } catch (CompletionException e) {
      if (failure == null) {
        failure = e.getCause();
      }
    } finally {
      threads.stopThreads();
      termination.countDown();
    }
  }

  /** Not a constant, because the logging classes would then load on the start path. */
  static System.Logger getLogger() {
    return System.getLogger("keel.peer");
  }

  private void startParts() throws IOException, InterruptedException {
    Invitation invitation =
        options.invitation() == null ? null : Invitation.parse(options.invitation());
    List<PeerAddress> seeds = listSeeds(invitation);
    OpenedManual manual = callOnEventLoop(this::openOrRepairManual);
    boolean isJoin = replica == null;
    if (manual != null && isJoin) {
      seeds.addAll(Synchronizer.listStoredAddresses(directory));
    }
    PeerNetwork links = manual == null ? prepareJoin(invitation) : prepareLinks(manual, invitation);
    if (!isOnline && !isJoin) {
      threads.execute(() -> links.setOnline(false));
    }
    network = links;
    deleteEndpointFile();
    LastRun lastRun = LastRun.read(directory);
    links.bindListener(lastRun == null ? 0 : lastRun.listenPort());
    if (isJoin) {
      threads.execute(() -> links.startLinks(seeds));
      replica = awaitResult(callOnEventLoop(() -> links.observeJoin(seeds, manual != null)));
    }

    Router router = callOnEventLoop(() -> startReplica(Objects.requireNonNull(replica), links));
    router.addPublicRoute(HttpMethod.GET, IdentityProof.PATH, this::sendIdentityProof);
    routes = router;
    String storedToken = lastRun == null ? LastRun.createToken() : lastRun.token();
    String token = options.token() == null ? storedToken : options.token();
    PeerAddress http =
        HttpFrontEnd.startServer(
            options,
            lastRun == null ? 0 : lastRun.httpPort(),
            token,
            threads.getEventLoop(),
            router);
    PeerAddress listen = links.getListenAddress();
    LastRun thisRun =
        new LastRun(storedToken, http.port(), listen.port(), links.getAdvertisedAddress());
    if (!thisRun.equals(lastRun)) {
      thisRun.write(directory);
    }
    // The token is in the fragment, which a browser sends to no server.
    String editorUrl = "http://" + http + "/#token=" + token;
    Endpoint started =
        new Endpoint(
            ProcessHandle.current().pid(), http.toString(), listen.toString(), token, editorUrl);
    if (isJoin) {
      links.getAccessControl().writeFiles(); // The roster with the join's source.
    } else {
      threads.execute(() -> links.startLinks(seeds));
    }
    endpoint = started;
    writeEndpointFile(true);
  }

  private void sendIdentityProof(Exchange exchange) throws IOException {
    Endpoint current = endpoint;
    String challenge = Objects.requireNonNullElse(exchange.getQueryParameter("challenge"), "");
    byte[] proof;
    if (current == null) {
      proof = new byte[0];
    } else if ("address".equals(exchange.getQueryParameter("scope"))) {
      proof = IdentityProof.computeAddressProof(current, challenge);
    } else {
      proof = IdentityProof.computeProof(current, options.dataDirectory(), challenge);
    }
    exchange.sendContent(HttpResponseStatus.OK, "text/plain", proof);
  }

  /** Retries on a worker until it succeeds, so that a peer also starts on a full disk. */
  private void writeEndpointFile(boolean isFirstAttempt) {
    synchronized (endpointFileLock) {
      try {
        if (!isClosing) {
          getEndpoint().write(options.dataDirectory());
        }
      } catch (StorageException e) {
        if (isFirstAttempt) {
          getLogger()
              .log(Level.WARNING, "cannot write " + Endpoint.FILE_NAME + " yet: " + e.getMessage());
        }
        threads.schedule(
            () -> threads.getRequestWorker().execute(() -> writeEndpointFile(false)),
            MAINTENANCE_INTERVAL_MILLIS);
      }
    }
  }

  private List<PeerAddress> listSeeds(@Nullable Invitation invitation) {
    List<PeerAddress> seeds = new ArrayList<>();
    options.peerAddresses().forEach(address -> seeds.add(Addresses.toPeerAddress(address)));
    if (invitation != null) {
      invitation.getAddresses().forEach(address -> seeds.add(PeerAddress.parse(address)));
    }
    return seeds;
  }

  private @Nullable OpenedManual openOrRepairManual() {
    int noteCount = directory.readRepairNotes().size();
    OpenedManual manual = directory.openOrRepair(threads.getStorageEnvironment());
    replica = manual == null ? null : manual.replica();
    List<String> notes = directory.readRepairNotes();
    for (int index = noteCount; index < notes.size(); index++) {
      getLogger().log(Level.WARNING, notes.get(index));
    }
    return manual;
  }

  private PeerNetwork prepareLinks(OpenedManual manual, @Nullable Invitation invitation)
      throws IOException, InterruptedException {
    Manifest manifest = manual.manifest();
    if (invitation != null && !invitation.getManualId().equals(manifest.manualId())) {
      throw new IOException(
          "%s holds the manual %s, but the invitation is for another manual, %s; join it in an empty directory"
              .formatted(options.dataDirectory(), manifest.manualId(), invitation.getManualId()));
    }
    AccessControl access = readAccess(manifest.manualId(), manifest.secret(), invitation);
    StorageEnvironment environment = threads.getStorageEnvironment();
    return callOnEventLoop(
        () -> {
          Replica opened = manual.replica();
          Synchronizer synchronizer =
              opened == null
                  ? Synchronizer.forJoin(
                      directory,
                      manifest.manualId(),
                      manifest.secret(),
                      environment,
                      threads,
                      observer)
                  : Synchronizer.forReplica(directory, opened, environment, threads, observer);
          return new PeerNetwork(options, threads, manifest.manualId(), access, synchronizer);
        });
  }

  private PeerNetwork prepareJoin(@Nullable Invitation invitation)
      throws IOException, InterruptedException {
    if (invitation == null) {
      throw new NoManualException(options.dataDirectory());
    }
    new BlobStore(options.dataDirectory()).checkOwner(invitation.getManualId());
    AccessControl access = readAccess(invitation.getManualId(), invitation.getSecret(), invitation);
    StorageEnvironment environment = threads.getStorageEnvironment();
    return callOnEventLoop(
        () -> {
          Synchronizer synchronizer =
              Synchronizer.forJoin(
                  directory,
                  invitation.getManualId(),
                  invitation.getSecret(),
                  environment,
                  threads,
                  observer);
          return new PeerNetwork(options, threads, invitation.getManualId(), access, synchronizer);
        });
  }

  private AccessControl readAccess(UUID manualId, byte[] secret, @Nullable Invitation invitation)
      throws IOException {
    return new AccessControl(
        directory,
        manualId,
        secret,
        invitation == null ? null : invitation.getSecret(),
        threads,
        threads.getStorageEnvironment().worker());
  }

  private Router startReplica(Replica opened, PeerNetwork links) {
    opened.addListener(observer);
    scheduleMaintenance(opened);
    Authorizer authorizer = new Authorizer(opened, new DataDirectory(options.dataDirectory()));
    EventStream stream = new EventStream(threads.getEventLoop(), opened, authorizer::getPeople);
    events = stream;
    EditMetrics editMetrics = new EditMetrics();
    opened.addListener(editMetrics);
    links.addListener(new ConnectivityLog(links, threads.getRequestWorker()));
    PastStates states = new PastStates(options.dataDirectory(), opened, threads.getStreamWorker());
    pastStates = states;
    Router router =
        Api.createRouter(
            new ApiContext(
                opened,
                links,
                authorizer,
                links.attachReplica(opened, states),
                states,
                stream,
                editMetrics,
                threads.getRequestWorker(),
                threads.getStreamWorker()),
            options.dataDirectory());
    router.setMergeOffloader(
        new TextMergeQueue(opened, links.getReplicator(), threads.getMergeWorker()));
    return router;
  }

  private void scheduleMaintenance(Replica opened) {
    threads.schedule(
        () -> {
          if (!isClosing) {
            scheduleMaintenance(opened);
            PeerNetwork links = Objects.requireNonNull(network);
            if (links.getStatus().isCatchingUp()) {
              opened.postponeCheckpoint();
            }
            opened.runMaintenance();
            Objects.requireNonNull(pastStates).runMaintenance();
            links.notifyListeners(NetworkControl.Listener::onMaintenance);
          }
        },
        MAINTENANCE_INTERVAL_MILLIS);
  }

  private CompletableFuture<Void> awaitLastWords() {
    PeerNetwork links = network;
    return links == null
        ? CompletableFuture.completedFuture(null)
        : links.getTypingBursts().awaitLastWords();
  }

  private CompletableFuture<Void> stopParts() {
    PeerNetwork links = network;
    if (links != null) {
      isOnline = links.getStatus().isOnline();
      links.close();
    }
    PastStates states = pastStates;
    if (states != null) {
      states.close();
    }
    Replica opened = replica;
    return opened == null ? CompletableFuture.completedFuture(null) : opened.close();
  }

  private void deleteEndpointFile() {
    try {
      synchronized (endpointFileLock) {
        Files.deleteIfExists(options.dataDirectory().resolve(Endpoint.FILE_NAME));
      }
    } catch (IOException e) {
      getLogger().log(Level.WARNING, "cannot remove " + Endpoint.FILE_NAME + ": " + e);
    }
  }

  private <T> T callOnEventLoop(Supplier<T> task) throws IOException, InterruptedException {
    return awaitResult(CompletableFuture.supplyAsync(task, threads));
  }

  private static <T> T awaitResult(CompletableFuture<T> result)
      throws IOException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IOException(e);
      }
    }
  }

  /** Logs what storage and replication report, and stops the peer if its log has failed. */
  private final class Observer implements ReplicaListener, ReplicationListener {
    @Override
    public void onFailed(StorageException cause) {
      failure = cause;
      // The rest of a start needs the event loop.
      var _ = startEnd.thenRun(() -> new Thread(Peer.this::close, "keel-shutdown").start());
    }

    @Override
    public void onDamageFound(StorageException cause) {
      onFailed(cause);
    }

    @Override
    public void onMaintenanceFailed(StorageException cause) {
      getLogger().log(Level.WARNING, cause.getMessage());
    }

    @Override
    public void onBulkMerge() {

      EventStream stream = events;
      if (stream != null) {
        stream.suspendEvents();
      }
    }

    @Override
    public void onTrace(String line) {
      getLogger().log(Level.INFO, "trace " + line);
    }

    @Override
    public void onEphemeral(byte[] payload) {
      Objects.requireNonNull(network).notifyListeners(listener -> listener.onEphemeral(payload));
    }

    @Override
    public void onDivergence(String message) {
      getLogger().log(Level.ERROR, message);
    }

    @Override
    public void onWarning(String message) {
      getLogger().log(Level.WARNING, message);
    }
  }
}
