package keel.testkit.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SiteTopologyTest {
  @Test
  void sitesScaleWithThePeerCount() {
    assertThat(SiteTopology.TWO_SITES.dividePeers(1000).peerCounts()).containsExactly(500, 500);
    assertThat(SiteTopology.FIVE_SITES.dividePeers(1000).peerCounts())
        .containsExactly(400, 250, 200, 100, 50);
    assertThat(SiteTopology.FIVE_SITES.dividePeers(5).peerCounts()).containsOnly(1);
    assertThat(SiteTopology.SHIP.dividePeers(150).peerCounts()).containsExactly(142, 8);
    assertThat(SiteTopology.SHIP.dividePeers(5).peerCounts()).containsExactly(3, 2);
  }

  @Test
  void separatedSiteIsTheSecondSide() {
    assertThat(new Sites(List.of(2, 2, 1)).separateSite(1).sides())
        .containsExactly(List.of(0, 1, 4), List.of(2, 3));
  }
}
