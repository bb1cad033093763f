package keel.peer.api.context;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HexFormat;
import keel.formats.json.JsonReader;
import keel.peer.http.HttpException;
import keel.storage.past.History;

/**
 * Retains the states that recent checks have described, so that a release can name one of them
 * although edits have arrived since. Thread-safe.
 */
public final class CheckedStates {
  private final ListingCache<String, History> historiesByVersion;

  /** Call it on the event loop. */
  public CheckedStates(NetworkControl network) {
    historiesByVersion = new ListingCache<>(network);
  }

  /** Takes ownership of {@code history}, and returns its version. */
  public String retainState(History history) {
    String version = formatVersion(history);
    historiesByVersion.putValue(version, history);
    return version;
  }

  /**
   * Returns {@code current} if it has {@code version}, and otherwise a copy of the retained state.
   */
  public synchronized History openState(String version, History current) {
    if (formatVersion(current).equals(version)) {
      return current;
    }
    History history = historiesByVersion.findValue(version);
    if (history == null) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "stale_check",
          "version "
              + JsonReader.quoteValue(version)
              + " is neither current nor retained by a recent check; check the manual again");
    }
    return new History(history.present().createCopy(), history.isComplete(), history.edits());
  }

  private static String formatVersion(History history) {
    return HexFormat.of().toHexDigits(history.present().getVersion().getDigest());
  }
}
