package keel.peer.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import keel.formats.json.JsonReader;
import org.jspecify.annotations.Nullable;

/** Maps a method and a path to a handler. Filled before the server starts, then only read. */
public final class Router {
  /** Every path with this prefix requires the token. */
  public static final String API_PREFIX = "/api/v1";

  /** The path that Prometheus scrapes by default. It also requires the token. */
  public static final String METRICS_PATH = "/metrics";

  private static final String PARAMETER = "{id}";

  /** A path that is {@code prefix}, then one segment if {@code hasParameter}, then suffix. */
  private record Route(
      HttpMethod method, String prefix, boolean hasParameter, String suffix, Handler handler) {
    boolean matchesPath(String path) {
      if (!hasParameter) {
        return path.equals(prefix);
      }
      int end = path.length() - suffix.length();
      return end > prefix.length()
          && path.startsWith(prefix)
          && path.endsWith(suffix)
          && path.lastIndexOf('/', end - 1) < prefix.length();
    }
  }

  private final List<Route> routes = new ArrayList<>();
  private @Nullable MergeOffloader offloader;

  /**
   * Adds a route under {@link #API_PREFIX}. One segment of {@code pattern} may be {@code {id}},
   * which {@link Exchange#getPathParameter} returns.
   */
  public void addRoute(HttpMethod method, String pattern, Handler handler) {
    addPublicRoute(method, API_PREFIX + pattern, handler);
  }

  /** Adds a route with the whole {@code path}. {@link #requiresToken} decides its access. */
  public void addPublicRoute(HttpMethod method, String path, Handler handler) {
    int index = path.indexOf(PARAMETER);
    routes.add(
        index < 0
            ? new Route(method, path, false, "", handler)
            : new Route(
                method,
                path.substring(0, index),
                true,
                path.substring(index + PARAMETER.length()),
                handler));
  }

  /** Without one, every step merges its texts itself. */
  public void setMergeOffloader(MergeOffloader mergeOffloader) {
    offloader = mergeOffloader;
  }

  /** Returns each route as its method, a space and its path pattern. */
  public List<String> listRoutes() {
    List<String> result = new ArrayList<>();
    for (Route route : routes) {
      result.add(
          route.method + " " + route.prefix + (route.hasParameter ? PARAMETER : "") + route.suffix);
    }
    return result;
  }

  static boolean requiresToken(String path) {
    return path.startsWith(API_PREFIX) || path.equals(METRICS_PATH);
  }

  /** Returns the handler of {@code exchange} and sets its path parameter. */
  Handler findHandler(Exchange exchange) {
    String path = exchange.getPath();
    for (Route route : routes) {
      if (route.method.equals(exchange.getMethod()) && route.matchesPath(path)) {
        exchange.setPathParameter(
            path.substring(route.prefix.length(), path.length() - route.suffix.length()));
        exchange.setMergeOffloader(offloader);
        return route.handler;
      }
    }
    StringJoiner allowedMethods = new StringJoiner(", ");
    for (Route route : routes) {
      if (route.matchesPath(path)) {
        allowedMethods.add(route.method.name());
      }
    }
    if (allowedMethods.length() == 0) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND,
          "not_found",
          "no resource has the path " + JsonReader.quoteValue(path));
    }
    exchange.setReplyHeader("allow", allowedMethods.toString());
    throw new HttpException(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        "method_not_allowed",
        "the method is " + exchange.getMethod() + ", expected " + allowedMethods);
  }
}
