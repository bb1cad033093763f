package keel.benchmarks.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.testkit.network.SiteTraffic;
import keel.testkit.network.Sites;
import org.junit.jupiter.api.Test;

class SiteFiguresTest {
  @Test
  void streamThatEntersEachOtherSiteOnceIsOneCopy() {
    // The sites write 3, 2 and 1 MB. The second peer also receives duplicates.
    SiteTraffic traffic =
        new SiteTraffic(
            List.of(3_000_000L, 4_000_000L, 5_000_000L),
            List.of(6_000_000L, 9_000_000L, 6_000_000L, 6_000_000L, 6_000_000L));

    assertThat(SiteFigures.summarizeTraffic(new Sites(List.of(3, 1, 1)), traffic, 4))
        .hasToString(
            """
            {"MB":12.0,"KBPerSecond":3000.0,"copies":1.0,"inboundMB":[3.0,4.0,5.0],\
            "peerMB":[6.0,6.0,6.0],"inboundCopies":[0.5,0.67,0.83]}\
            """);
  }
}
