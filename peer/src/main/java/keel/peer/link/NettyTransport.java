package keel.peer.link;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;
import keel.replication.Transport;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.Quarantine;
import org.jspecify.annotations.Nullable;

/**
 * Opens and accepts TLS links on one NIO event loop, which owns this object from {@link #start} on.
 *
 * <p>{@link #bind} only opens the listening socket, so it is cheap enough for the start path.
 * {@link #start} loads the device key and the TLS provider on a worker. Until those are ready,
 * incoming connections wait in the kernel's backlog and outgoing attempts wait here.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is reported through the link.
public final class NettyTransport implements Transport, AutoCloseable {
  /** The name of the device key in a data directory. */
  public static final String DEVICE_KEY_FILE_NAME = "device.key";

  private static final int BACKLOG = 1_024;
  private static final int WORKER_COUNT = 4;
  private static final long WORKER_IDLE_MILLIS = 1_000;
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 15_000;
  private static final long REFUSAL_TIMEOUT_MILLIS = 2_000;
  private static final long KEY_RETRY_MILLIS = 2_000;

  /**
   * Lets two peers with different revocations merge them although only one admits the other.
   * Otherwise the revocation that would admit a device could never arrive from that device.
   */
  public interface RevocationExchange {
    /**
     * Takes the first frame of a device that has proved only a retired secret, and may set a policy
     * that admits it. Returns a frame to send before the refusal, or null.
     */
    byte @Nullable [] exchangeRevocations(byte[] frame);
  }

  private final EventLoop eventLoop;
  private final Path deviceKeyFile;
  private final Supplier<SslProvider> providerSupplier;
  private final ThreadPoolExecutor worker;
  private final HostResolver resolver;
  private final RefusalMonitor refusalMonitor;
  private final HandshakeLimiter handshakeLimiter = new HandshakeLimiter();
  private final Set<NettyLink> links = new LinkedHashSet<>();
  private final CompletableFuture<Void> tlsReadiness = new CompletableFuture<>();
  private final CompletableFuture<DeviceId> ownDevice = new CompletableFuture<>();
  private final List<String> repairNotes = new CopyOnWriteArrayList<>();

  /** Guarded by this. Read once, so that a new policy cannot change {@link #ownDevice}. */
  private @Nullable DeviceKey deviceKey;

  private AccessPolicy accessPolicy;
  private @Nullable LinkListener listener;
  private RevocationExchange revocationExchange = _ -> null;
  private @Nullable TlsContext tlsContext;
  private @Nullable ServerSocketChannel serverSocket;
  private @Nullable Channel serverChannel;
  private @Nullable InetAddress listenHost;
  private boolean isOnline = true;
  private boolean isClosed;

  /**
   * Creates a transport that does nothing until {@link #start}.
   *
   * @param eventLoop a loop with an NIO handler; the listener is called on it
   * @param deviceKeyFile is created if it is absent; its directory must exist by {@link #start}
   */
  public NettyTransport(EventLoop eventLoop, Path deviceKeyFile, AccessPolicy accessPolicy) {
    this(eventLoop, deviceKeyFile, accessPolicy, () -> TlsContext.selectProvider());
  }

  NettyTransport(
      EventLoop eventLoop,
      Path deviceKeyFile,
      AccessPolicy accessPolicy,
      Supplier<SslProvider> providerSupplier) {
    this.eventLoop = eventLoop;
    this.deviceKeyFile = deviceKeyFile;
    this.accessPolicy = accessPolicy;
    this.providerSupplier = providerSupplier;
    worker =
        new ThreadPoolExecutor(
            WORKER_COUNT,
            WORKER_COUNT,
            WORKER_IDLE_MILLIS,
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("keel-link-worker", true));
    worker.allowCoreThreadTimeOut(true);
    resolver = new HostResolver(eventLoop, worker, InetAddress::getAllByName);
    refusalMonitor = new RefusalMonitor(eventLoop, this::hasConnectionOutside);
  }

  /**
   * Opens the listening socket and returns its address, with the port chosen if that was 0. Call it
   * before {@link #start}, on any thread; it blocks on DNS if {@code address} is an unresolved
   * name. After a failure it may be called again with another address.
   *
   * @throws BindException if the port is in use or the host is not an address of this machine
   */
  public InetSocketAddress bind(InetSocketAddress address) throws IOException {
    ServerSocketChannel socket = ServerSocketChannel.open();
    try {
      InetAddress host =
          address.isUnresolved()
              ? InetAddress.getByName(address.getHostString())
              : address.getAddress();
      socket.bind(new InetSocketAddress(host, address.getPort()), BACKLOG);
      serverSocket = socket;
      listenHost = host;
      return new InetSocketAddress(host, socket.socket().getLocalPort());
    } catch (IOException e) {
      socket.close();
      BindException failure =
          new BindException(
              "cannot listen on " + Addresses.toPeerAddress(address) + ": " + e.getMessage());
      failure.initCause(e);
      throw failure;
    }
  }

  /** Starts to initialize TLS and then to accept links. Call it once, before {@link #connect}. */
  public void start(LinkListener linkListener, RevocationExchange exchange) {
    revocationExchange = exchange;
    listener = linkListener;
    loadTlsContext(accessPolicy, true);
  }

  /**
   * Returns a future that completes on the event loop when another peer first admits this one. It
   * fails, with an {@link IOException} whose message is meant for the user, if every peer that
   * answers refuses. A joining peer should then exit; one that holds the manual should carry on.
   */
  public CompletableFuture<Void> getFirstAdmission() {
    return refusalMonitor.getFirstAdmission();
  }

  /** Returns why this peer was last refused, or null if a peer has admitted it since. */
  public @Nullable Exclusion getExclusion() {
    return refusalMonitor.getExclusion();
  }

  /** Runs {@code exclusionListener} after each admission and each refusal by a revocation. */
  public void setExclusionListener(Runnable exclusionListener) {
    refusalMonitor.setExclusionListener(exclusionListener);
  }

  /** Returns a note if the device key was found damaged in this run. */
  public List<String> listRepairNotes() {
    return List.copyOf(repairNotes);
  }

  @Override
  public Link connect(PeerAddress address, int timeoutMillis) {
    NettyLink link = new NettyLink(this, getListener(), address);
    if (isClosed || !isOnline || refusalMonitor.isInBackoff(address)) {
      eventLoop.execute(link::abort);
      return link;
    }
    links.add(link);
    refusalMonitor.recordAttempt(address);
    resolver
        .resolveHost(address)
        .thenCombine(tlsReadiness, (host, _) -> new InetSocketAddress(host, address.port()))
        .whenCompleteAsync(
            (target, failure) -> {
              if (failure == null && !link.isClosed()) {
                openSocket(link, target, timeoutMillis);
              } else {
                link.abort();
              }
            },
            eventLoop);
    return link;
  }

  /** While offline, all links are closed, and new connections are closed before the handshake. */
  public void setOnline(boolean online) {
    isOnline = online;
    if (!online) {
      List.copyOf(links).forEach(NettyLink::abort);
    }
  }

  /** Yields this device's identity on the event loop, before the first link opens. */
  public CompletableFuture<DeviceId> getOwnDevice() {
    return ownDevice;
  }

  /** Returns the device that was authenticated on {@code link}, if any. */
  public @Nullable DeviceId findDevice(Link link) {
    return ((NettyLink) link).getDevice();
  }

  /** Returns a copy of the authenticated links, each with the device at its other end. */
  public Map<Link, DeviceId> listOpenLinks() {
    Map<Link, DeviceId> devices = new LinkedHashMap<>();
    for (NettyLink link : links) {
      DeviceId device = link.getDevice();
      if (device != null) {
        devices.put(link, device);
      }
    }
    return devices;
  }

  /** Returns whether the other side of an open link has admitted this peer. */
  public boolean hasAdmittedLink() {
    return links.stream().anyMatch(NettyLink::hasReceivedFrame);
  }

  /** Applies {@code policy} to new links, and closes the open links that it does not admit. */
  public void setAccessPolicy(AccessPolicy policy) {
    accessPolicy = policy;
    List.copyOf(links).forEach(NettyLink::reauthenticate);
    if (listener != null) {
      loadTlsContext(policy, true);
    }
  }

  /** Closes the listening socket and all links, without a call to the listener. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    List.copyOf(links).forEach(NettyLink::close);
    if (serverChannel != null) {
      serverChannel.close();
    } else if (serverSocket != null) {
      try {
        serverSocket.close();
      } catch (IOException e) {
        getLogger().log(Level.WARNING, "cannot close the listening socket", e);
      }
    }
  }

  /** Not a constant, because the logging classes would then load on the start path. */
  static System.Logger getLogger() {
    return System.getLogger(NettyTransport.class.getName());
  }

  AccessPolicy getAccessPolicy() {
    return accessPolicy;
  }

  RefusalMonitor getRefusalMonitor() {
    return refusalMonitor;
  }

  void completeHandshake(NettyLink link) {
    handshakeLimiter.removeLink(link);
  }

  RevocationExchange getRevocationExchange() {
    return revocationExchange;
  }

  void scheduleRefusalTimeout(Runnable action) {
    eventLoop.schedule(action, REFUSAL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  void removeLink(NettyLink link) {
    links.remove(link);
    handshakeLimiter.removeLink(link);
  }

  /** Retries until it succeeds: a full disk, for example, may prevent storing the first key. */
  private void loadTlsContext(AccessPolicy policy, boolean isFirstAttempt) {
    // The native library loads while another worker reads or generates the key.
    CompletableFuture<SslProvider> provider =
        CompletableFuture.supplyAsync(providerSupplier, worker);
    CompletableFuture.supplyAsync(this::loadDeviceKey, worker)
        .thenCombineAsync(
            provider, (key, selected) -> createTlsContext(key, policy, selected), worker)
        .whenCompleteAsync(
            (context, failure) -> {
              if (failure == null) {
                installTlsContext(policy, context);
                return;
              }
              if (isFirstAttempt && !isClosed) {
                getLogger()
                    .log(
                        Level.ERROR,
                        "cannot open links with " + deviceKeyFile + ": " + failure.getCause());
              }
              eventLoop.schedule(
                  () -> retryTlsContext(policy), KEY_RETRY_MILLIS, TimeUnit.MILLISECONDS);
            },
            eventLoop);
  }

  private void retryTlsContext(AccessPolicy policy) {
    if (!isClosed) {
      loadTlsContext(policy, false);
    }
  }

  /**
   * Synchronized so that only one worker creates a device key, and none after {@link #close}. It
   * reads no file after {@link #getOwnDevice}.
   */
  public synchronized DeviceKey loadDeviceKey() {
    if (isClosed) {
      throw new StorageException(StorageException.Code.CLOSED, "the peer is stopping");
    }
    try {
      if (deviceKey == null) {
        deviceKey = DeviceKey.loadOrCreate(deviceKeyFile, this::addRepairNote);
      }
      return deviceKey;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private void addRepairNote(String note) {
    repairNotes.add(note);
    getLogger().log(Level.WARNING, note);
    try {
      new Quarantine(Disk.forDirectory(deviceKeyFile.resolveSibling(""))).addNote(note);
    } catch (IOException e) {
      getLogger().log(Level.WARNING, "cannot save the repair note: " + e.getMessage());
    }
  }

  private static TlsContext createTlsContext(
      DeviceKey key, AccessPolicy policy, SslProvider provider) {
    try {
      return new TlsContext(key, policy, provider);
    } catch (IOException | CertificateException e) {
      throw new CompletionException(e);
    }
  }

  private void installTlsContext(AccessPolicy policy, TlsContext context) {
    if (isClosed || !policy.equals(accessPolicy)) {
      return;
    }
    tlsContext = context;
    ownDevice.complete(context.getOwnDevice());
    if (serverSocket != null && serverChannel == null) {
      serverChannel = registerServerSocket(serverSocket);
    }
    tlsReadiness.complete(null);
  }

  private Channel registerServerSocket(ServerSocketChannel socket) {
    ChannelFactory<ServerChannel> factory = () -> new NioServerSocketChannel(socket);
    return new ServerBootstrap()
        .group(eventLoop)
        .channelFactory(factory)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childHandler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                acceptConnection(channel);
              }
            })
        .register()
        .channel();
  }

  private void acceptConnection(SocketChannel channel) {
    InetSocketAddress remoteAddress = channel.remoteAddress();
    if (isClosed || !isOnline || remoteAddress == null) {
      channel.close();
      return;
    }
    NettyLink link = new NettyLink(this, getListener(), null);
    link.attachChannel(channel, remoteAddress.getAddress());
    links.add(link);
    Link evicted = handshakeLimiter.addLink(link, System.nanoTime());
    if (evicted != null) {
      evicted.close();
    }
    if (!link.isClosed()) {
      link.startHandshake(createSslHandler(channel, false));
    }
  }

  private void openSocket(NettyLink link, InetSocketAddress target, int timeoutMillis) {
    ChannelFactory<Channel> factory = NioSocketChannel::new;
    ChannelFuture connection =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory(factory)
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMillis)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(target, selectSourceAddress(target.getAddress()));
    if (connection.cause() != null) {
      // Without a socket (no file descriptor is free), the future's channel is a placeholder.
      link.abort();
      return;
    }
    link.attachChannel(connection.channel(), target.getAddress());
    connection.addListener(
        _ -> {
          if (connection.isSuccess() && !link.isClosed()) {
            getListener().onLinkConnected(link);
          }
          if (connection.isSuccess() && !link.isClosed()) {
            link.startHandshake(createSslHandler(connection.channel(), true));
          } else {
            link.abort();
          }
        });
  }

  /** A peer that listens on one address connects from it too, so firewall rules see one address. */
  private @Nullable InetSocketAddress selectSourceAddress(InetAddress target) {
    boolean isUsable =
        listenHost != null
            && !listenHost.isAnyLocalAddress()
            && listenHost.getClass() == target.getClass()
            && listenHost.isLoopbackAddress() == target.isLoopbackAddress();
    return isUsable ? new InetSocketAddress(listenHost, 0) : null;
  }

  private SslHandler createSslHandler(Channel channel, boolean isOutbound) {
    SslHandler handler =
        Objects.requireNonNull(tlsContext).createHandler(channel.alloc(), isOutbound);
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    return handler;
  }

  private boolean hasConnectionOutside(Set<PeerAddress> addresses) {
    for (NettyLink link : links) {
      PeerAddress address = link.getDialedAddress();
      if (address != null && link.hasConnected() && !addresses.contains(address)) {
        return true;
      }
    }
    return false;
  }

  private LinkListener getListener() {
    return Objects.requireNonNull(listener, "start has not been called");
  }
}
