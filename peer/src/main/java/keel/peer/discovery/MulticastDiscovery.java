package keel.peer.discovery;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.peer.link.AccessPolicy;
import keel.replication.PeerAddress;

/**
 * Keeps one {@link InterfaceResponder} on each IPv4 network on which this peer accepts links.
 *
 * <p>Java reports no interface changes, and enumerating interfaces can block, so a monitor thread
 * polls them; it owns the maps. The responders and the address consumer run on the event loop.
 */
public final class MulticastDiscovery implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** The index tells a recreated interface from its predecessor, whose group membership is gone. */
  private record Binding(int interfaceIndex, InetAddress host) {}

  private final EventLoop eventLoop;
  private final AccessPolicy policy;
  private final InetSocketAddress listenAddress;
  private final Consumer<PeerAddress> addressConsumer;
  private final BooleanSupplier isIsolated;
  private final Supplier<Set<PeerAddress>> confirmedAddresses;
  private final Map<Binding, InterfaceResponder> responders = new HashMap<>();
  private final Set<Binding> failedBindings = new HashSet<>();
  private final Thread monitor;

  private MulticastDiscovery(
      EventLoop eventLoop,
      AccessPolicy policy,
      InetSocketAddress listenAddress,
      Consumer<PeerAddress> addressConsumer,
      BooleanSupplier isIsolated,
      Supplier<Set<PeerAddress>> confirmedAddresses) {
    this.isIsolated = isIsolated;
    this.confirmedAddresses = confirmedAddresses;
    this.eventLoop = eventLoop;
    this.policy = policy;
    this.listenAddress = listenAddress;
    this.addressConsumer = addressConsumer;
    monitor =
        Thread.ofPlatform().name("keel-discovery").daemon().unstarted(this::monitorInterfaces);
  }

  /**
   * Starts discovery without blocking. If {@code listenAddress} is a loopback address, it opens no
   * socket and starts no thread.
   *
   * @param eventLoop a loop with an NIO handler
   * @param listenAddress the bound address of the transport
   * @param addressConsumer receives other peers' addresses on the event loop, each repeatedly
   * @param isIsolated tells, on the event loop, whether this peer has no link
   * @param confirmedAddresses yields, on the event loop, the addresses that the overlay saw
   *     recently
   */
  public static MulticastDiscovery start(
      EventLoop eventLoop,
      AccessPolicy policy,
      InetSocketAddress listenAddress,
      Consumer<PeerAddress> addressConsumer,
      BooleanSupplier isIsolated,
      Supplier<Set<PeerAddress>> confirmedAddresses) {
    MulticastDiscovery discovery =
        new MulticastDiscovery(
            eventLoop, policy, listenAddress, addressConsumer, isIsolated, confirmedAddresses);
    if (!listenAddress.getAddress().isLoopbackAddress()) {
      discovery.monitor.start();
    }
    return discovery;
  }

  /** Stops discovery without blocking; the sockets close shortly afterwards. */
  @Override
  public void close() {
    monitor.interrupt();
  }

  private void monitorInterfaces() {
    DiscoveryMessages messages = new DiscoveryMessages(policy);
    try {
      while (true) {
        updateResponders(listBindings(), messages);
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException | RejectedExecutionException e) {
      // An event loop that shuts down closes its channels itself.
      if (!eventLoop.isShuttingDown()) {
        responders.values().forEach(InterfaceResponder::close);
      }
    }
  }

  private void updateResponders(
      Map<Binding, NetworkInterface> current, DiscoveryMessages messages) {
    responders.forEach(
        (binding, responder) -> {
          if (!current.containsKey(binding)) {
            responder.close();
          }
        });
    responders.keySet().retainAll(current.keySet());
    failedBindings.retainAll(current.keySet());
    current.forEach(
        (binding, networkInterface) -> {
          if (!responders.containsKey(binding)) {
            startResponder(binding, networkInterface, messages);
          }
        });
  }

  private void startResponder(
      Binding binding, NetworkInterface networkInterface, DiscoveryMessages messages) {
    InetSocketAddress ownAddress = new InetSocketAddress(binding.host(), listenAddress.getPort());
    try {
      InterfaceResponder responder =
          new InterfaceResponder(
              networkInterface,
              ownAddress,
              messages,
              addressConsumer,
              isIsolated,
              confirmedAddresses);
      responder.start(eventLoop);
      responders.put(binding, responder);
    } catch (IOException e) {
      if (failedBindings.add(binding)) {
        System.getLogger(MulticastDiscovery.class.getName())
            .log(Level.WARNING, "no discovery on " + networkInterface.getName() + ": " + e);
      }
    }
  }

  private Map<Binding, NetworkInterface> listBindings() {
    InetAddress listenHost = listenAddress.getAddress();
    Map<Binding, NetworkInterface> bindings = new HashMap<>();
    try {
      for (NetworkInterface candidate : Collections.list(NetworkInterface.getNetworkInterfaces())) {
        for (InetAddress host : Collections.list(candidate.getInetAddresses())) {
          if (host instanceof Inet4Address
              && !host.isLoopbackAddress()
              && (listenHost.isAnyLocalAddress() || listenHost.equals(host))
              && candidate.isUp()
              && candidate.supportsMulticast()
              && !candidate.isPointToPoint()) {
            bindings.put(new Binding(candidate.getIndex(), host), candidate);
          }
        }
      }
    } catch (SocketException e) {
      // No interface exists, or one was removed during the enumeration; the next poll corrects it.
    }
    return bindings;
  }
}
