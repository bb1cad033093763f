package keel.peer.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import keel.replication.PeerAddress;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  @Test
  void attemptsUseEachAddressOfAHostInTurn() {
    InetAddress first = InetAddress.ofLiteral("127.0.0.2");
    InetAddress second = InetAddress.ofLiteral("127.0.0.3");
    Deque<Runnable> tasks = new ArrayDeque<>();
    HostResolver resolver =
        new HostResolver(tasks::add, tasks::add, _ -> new InetAddress[] {first, second});
    List<InetAddress> results = new ArrayList<>();
    for (int port : List.of(7700, 7701, 7700, 7701, 7700)) {
      var result = resolver.resolveHost(new PeerAddress("office.test", port));
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      results.add(result.join());
    }
    assertThat(results).containsExactly(first, first, second, second, first);
  }
}
