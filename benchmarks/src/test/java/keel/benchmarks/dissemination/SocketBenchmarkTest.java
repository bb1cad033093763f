package keel.benchmarks.dissemination;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import keel.benchmarks.dissemination.DisseminationModel.Order;
import keel.benchmarks.dissemination.DisseminationModel.Route;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketBenchmarkTest {
  /** The run itself throws on a violation of causal order or on an edit that never arrives. */
  @ParameterizedTest
  @CsvSource({
    "FLOODING, LINKS",
    "FLOODING, DEPENDENCIES",
    "ORIGIN_TREES, LINKS",
    "ORIGIN_TREES, DEPENDENCIES"
  })
  void survivorsReceiveEveryEditInCausalOrder(Route route, Order order) throws Exception {
    var setup =
        new SocketBenchmark.Setup(
            20, 300, Duration.ofMillis(400), route, order, Duration.ofMillis(30), 2);
    assertThat(new SocketBenchmark(setup).runLoad(1).delays().getTotalCount()).isGreaterThan(1000);
  }
}
