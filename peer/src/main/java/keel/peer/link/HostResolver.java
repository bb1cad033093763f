package keel.peer.link;

import io.netty.util.NetUtil;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.replication.PeerAddress;

/**
 * Resolves host names on a worker, with at most one query in progress for each name, so that
 * retries do not pile up behind an unreachable name server. Owned by the event loop.
 */
final class HostResolver {
  interface NameService {
    InetAddress[] listAddresses(String host) throws UnknownHostException;
  }

  private final Executor eventLoop;
  private final Executor worker;
  private final NameService nameService;
  private final Map<String, CompletableFuture<InetAddress[]>> pendingQueries = new HashMap<>();
  private final Map<PeerAddress, Integer> attemptCounts = new HashMap<>();

  HostResolver(Executor eventLoop, Executor worker, NameService nameService) {
    this.nameService = nameService;
    this.eventLoop = eventLoop;
    this.worker = worker;
  }

  /**
   * Returns a future that is complete already or completes on the event loop. Successive calls for
   * {@code address} yield each address of its host in turn.
   */
  CompletableFuture<InetAddress> resolveHost(PeerAddress address) {
    String host = address.host();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    int attemptIndex = attemptCounts.merge(address, 1, Integer::sum) - 1;
    return pendingQueries
        .computeIfAbsent(
            host,
            _ ->
                CompletableFuture.supplyAsync(() -> queryHost(host), worker)
                    .whenCompleteAsync((_, _) -> pendingQueries.keySet().remove(host), eventLoop))
        .thenApply(addresses -> addresses[Math.floorMod(attemptIndex, addresses.length)]);
  }

  private InetAddress[] queryHost(String host) {
    try {
      return nameService.listAddresses(host);
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
