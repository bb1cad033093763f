package keel.peer.discovery;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.dns.DnsRawRecord;
import io.netty.handler.codec.dns.DnsResponse;
import io.netty.handler.codec.dns.DnsSection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.UUID;
import keel.peer.link.AccessPolicy;
import keel.replication.PeerAddress;
import org.junit.jupiter.api.Test;

class DiscoveryMessagesTest {
  private final DiscoveryMessages messages = createMessages(1, 32);
  private final DnsResponse announcement =
      messages.createAnnouncement(new InetSocketAddress(InetAddress.ofLiteral("10.9.0.1"), 7700));

  @Test
  void messagesAreAcceptedForTheSameManualWhateverItsSecret() {
    assertThat(createMessages(1, 16).readAnnouncement(announcement))
        .isEqualTo(new PeerAddress("10.9.0.1", 7700));
    assertThat(createMessages(1, 16).isQueryForManual(messages.createQuery())).isTrue();
    assertThat(createMessages(2, 32).readAnnouncement(announcement)).isNull();
    assertThat(createMessages(2, 32).isQueryForManual(messages.createQuery())).isFalse();
  }

  @Test
  void alteredAddressIsIgnored() {
    ByteBuf text = announcement.<DnsRawRecord>recordAt(DnsSection.ANSWER, 2).content();
    text.setByte(text.toString(US_ASCII).indexOf("7700"), '8');
    assertThat(messages.readAnnouncement(announcement)).isNull();
  }

  private static DiscoveryMessages createMessages(long manualId, int secretByteCount) {
    return new DiscoveryMessages(AccessPolicy.of(new UUID(0, manualId), new byte[secretByteCount]));
  }
}
