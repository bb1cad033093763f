package keel.peer.discovery;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsResponse;
import io.netty.handler.codec.dns.DefaultDnsPtrRecord;
import io.netty.handler.codec.dns.DefaultDnsQuestion;
import io.netty.handler.codec.dns.DefaultDnsRawRecord;
import io.netty.handler.codec.dns.DnsMessage;
import io.netty.handler.codec.dns.DnsRawRecord;
import io.netty.handler.codec.dns.DnsRecord;
import io.netty.handler.codec.dns.DnsRecordType;
import io.netty.handler.codec.dns.DnsSection;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import keel.peer.link.AccessPolicy;
import keel.peer.link.Addresses;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads the DNS-SD messages of one manual. Immutable.
 *
 * <pre>
 * query:         FINGERPRINT._sub._keel._tcp.local. PTR?
 * announcement:  FINGERPRINT._sub._keel._tcp.local. PTR NAME._keel._tcp.local.
 *                NAME._keel._tcp.local. SRV 0 0 PORT NAME.local.
 *                NAME._keel._tcp.local. TXT "txtvers=1" "address=IP:PORT" "tag=TAG"
 *                NAME.local. A IP
 * </pre>
 *
 * FINGERPRINT and TAG come from {@link AccessPolicy}, in hexadecimal. NAME is derived from TAG, so
 * it is unique without probing. Peers read the TXT record only, because its tag authenticates the
 * address; the other records serve standard DNS-SD tools.
 */
final class DiscoveryMessages {
  static final InetSocketAddress GROUP =
      new InetSocketAddress(NetUtil.createInetAddressFromIpAddressString("224.0.0.251"), 5353);

  private static final String SERVICE = "._keel._tcp.local.";
  private static final String VERSION_ENTRY = "txtvers=1";
  private static final String ADDRESS_KEY = "address=";
  private static final String TAG_KEY = "tag=";
  private static final int TTL_SECONDS = 120;

  private final AccessPolicy policy;
  private final String subtype;

  DiscoveryMessages(AccessPolicy policy) {
    this.policy = policy;
    subtype = HexFormat.of().formatHex(policy.computeManualFingerprint()) + "._sub" + SERVICE;
  }

  DatagramDnsQuery createQuery() {
    return new DatagramDnsQuery(null, GROUP, 0)
        .addRecord(DnsSection.QUESTION, new DefaultDnsQuestion(subtype, DnsRecordType.PTR));
  }

  DatagramDnsResponse createAnnouncement(InetSocketAddress address) {
    String addressText = Addresses.toPeerAddress(address).toString();
    String tag = computeTag(addressText);
    String name = "keel-" + tag.substring(0, 16);
    String instance = name + SERVICE;
    ByteBuf service = Unpooled.buffer().writeShort(0).writeShort(0).writeShort(address.getPort());
    writeStrings(service, name, "local", "");
    ByteBuf text = Unpooled.buffer();
    writeStrings(text, VERSION_ENTRY, ADDRESS_KEY + addressText, TAG_KEY + tag);
    ByteBuf host = Unpooled.wrappedBuffer(address.getAddress().getAddress());
    DatagramDnsResponse response = new DatagramDnsResponse(null, GROUP, 0);
    response.setAuthoritativeAnswer(true);
    for (DnsRecord answer :
        List.of(
            new DefaultDnsPtrRecord(subtype, DnsRecord.CLASS_IN, TTL_SECONDS, instance),
            new DefaultDnsRawRecord(instance, DnsRecordType.SRV, TTL_SECONDS, service),
            new DefaultDnsRawRecord(instance, DnsRecordType.TXT, TTL_SECONDS, text),
            new DefaultDnsRawRecord(name + ".local.", DnsRecordType.A, TTL_SECONDS, host))) {
      response.addRecord(DnsSection.ANSWER, answer);
    }
    return response;
  }

  boolean isQueryForManual(DnsMessage query) {
    for (int index = 0; index < query.count(DnsSection.QUESTION); index++) {
      if (query.recordAt(DnsSection.QUESTION, index).name().equalsIgnoreCase(subtype)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the address that a peer of this manual announces in {@code response}, or null. */
  @Nullable PeerAddress readAnnouncement(DnsMessage response) {
    for (int index = 0; index < response.count(DnsSection.ANSWER); index++) {
      if (response.recordAt(DnsSection.ANSWER, index) instanceof DnsRawRecord answer
          && answer.type().equals(DnsRecordType.TXT)
          && answer.name().endsWith(SERVICE)) {
        PeerAddress address = readAddress(readStrings(answer.content().duplicate()));
        if (address != null) {
          return address;
        }
      }
    }
    return null;
  }

  private @Nullable PeerAddress readAddress(List<String> entries) {
    if (entries.size() < 3
        || !entries.get(0).equals(VERSION_ENTRY)
        || !entries.get(1).startsWith(ADDRESS_KEY)) {
      return null;
    }
    String addressText = entries.get(1).substring(ADDRESS_KEY.length());
    byte[] expected = (TAG_KEY + computeTag(addressText)).getBytes(US_ASCII);
    return MessageDigest.isEqual(expected, entries.get(2).getBytes(US_ASCII))
        ? PeerAddress.parse(addressText)
        : null;
  }

  private String computeTag(String addressText) {
    return HexFormat.of().formatHex(policy.computeAnnouncementTag(addressText));
  }

  /** Both TXT entries and the labels of a name are a length byte and the text. */
  private static void writeStrings(ByteBuf output, String... strings) {
    for (String string : strings) {
      output.writeByte(string.length()).writeCharSequence(string, US_ASCII);
    }
  }

  private static List<String> readStrings(ByteBuf input) {
    List<String> strings = new ArrayList<>();
    while (input.isReadable()) {
      int length = Math.min(input.readUnsignedByte(), input.readableBytes());
      strings.add(input.readCharSequence(length, US_ASCII).toString());
    }
    return strings;
  }
}
