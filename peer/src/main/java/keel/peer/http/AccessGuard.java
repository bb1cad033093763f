package keel.peer.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import keel.formats.json.JsonReader;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may send a request. The Host check stops DNS rebinding, the Origin check stops other
 * sites' pages, and the token stops other users of the machine. Immutable.
 */
public final class AccessGuard {
  private static final String BEARER = "Bearer ";
  private static final String SCHEME = "http://";

  private final byte[] token;
  private final Set<String> hostNames;

  /**
   * Accepts as Host: {@code hostNames} (in lower case), {@code localhost}, a loopback address, and
   * the address at which the request arrived. The port is free, so that tunnels work.
   */
  public AccessGuard(String token, Set<String> hostNames) {
    this.token = token.getBytes(StandardCharsets.UTF_8);
    this.hostNames = Set.copyOf(hostNames);
  }

  /** Throws the error reply unless {@code exchange}, received on {@code local}, is permitted. */
  void checkRequest(Exchange exchange, InetAddress local) {
    String host = exchange.getHeader("host");
    if (host == null || !isOwnHost(host, local)) {
      throw createForbidden("forbidden_host", "Host", host);
    }
    String origin = exchange.getHeader("origin");
    if (origin != null && !isOwnOrigin(origin, host, local)) {
      throw createForbidden("forbidden_origin", "Origin", origin);
    }
    if (Router.requiresToken(exchange.getPath())
        && !MessageDigest.isEqual(
            token, splitToken(exchange)[0].getBytes(StandardCharsets.UTF_8))) {
      exchange.setReplyHeader("www-authenticate", "Bearer");
      throw new HttpException(
          HttpResponseStatus.UNAUTHORIZED,
          "unauthorized",
          "expected the header \"Authorization: Bearer TOKEN\" with the token in endpoint.json");
    }
  }

  /** A person's token is that of the directory, a full stop, and the secret of their sign-in. */
  public static String formatPersonalToken(Exchange exchange, String secret) {
    return splitToken(exchange)[0] + "." + secret;
  }

  /** Returns null unless {@code exchange} has a person's token. */
  public static @Nullable String findSignInSecret(Exchange exchange) {
    String[] parts = splitToken(exchange);
    return parts.length > 1 ? parts[1] : null;
  }

  private static String[] splitToken(Exchange exchange) {
    String header = exchange.getHeader("authorization");
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).trim().split("\\.", 2)
        : new String[] {""};
  }

  private boolean isOwnOrigin(String origin, String host, InetAddress local) {
    if (!origin.startsWith(SCHEME)) {
      return false;
    }
    String authority = origin.substring(SCHEME.length());
    // Another port of this machine is another program, and so another origin.
    return isOwnHost(authority, local)
        && authority.substring(findHostEnd(authority)).equals(host.substring(findHostEnd(host)));
  }

  private boolean isOwnHost(String authority, InetAddress local) {
    String name = authority.substring(0, findHostEnd(authority)).toLowerCase(Locale.ROOT);
    if (name.equals("127.0.0.1") || name.equals("localhost") || hostNames.contains(name)) {
      return true;
    }
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(name);
    return address != null
        && (address.isLoopbackAddress() || Arrays.equals(address.getAddress(), local.getAddress()));
  }

  private static int findHostEnd(String authority) {
    int colonIndex = authority.lastIndexOf(':');
    return colonIndex > authority.lastIndexOf(']') ? colonIndex : authority.length();
  }

  private static HttpException createForbidden(String code, String header, @Nullable String value) {
    return new HttpException(
        HttpResponseStatus.FORBIDDEN,
        code,
        "the "
            + header
            + " header is "
            + (value == null ? "missing" : JsonReader.quoteValue(value))
            + ", expected this peer's own address");
  }
}
