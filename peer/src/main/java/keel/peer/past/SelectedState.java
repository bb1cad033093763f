package keel.peer.past;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import keel.core.Release;
import keel.core.document.DocumentSnapshot;
import keel.peer.people.SignedReleases;
import keel.storage.past.PastState;
import org.jspecify.annotations.Nullable;

/**
 * An opened state. Used by one thread at a time.
 *
 * @param source null for the present state
 * @param title names the state in a sentence
 * @param caption identifies the state on an export; empty for none
 * @param isAmbiguous whether it stands for a date about which the authors' clocks disagree
 */
public record SelectedState(
    DocumentSnapshot snapshot,
    @Nullable PastState source,
    String title,
    String caption,
    boolean isAmbiguous) {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm 'UTC'")
          .appendOffset("+HH:MM", "")
          .toFormatter(Locale.ROOT);

  private static final String AMBIGUITY_NOTICE = " (uncertain: the computers’ clocks disagree)";

  static SelectedState fromRelease(PastState source, Release release, SignedReleases releases) {
    String time =
        TIME_FORMAT.format(Instant.ofEpochMilli(release.timeMillis()).atOffset(ZoneOffset.UTC));
    String name = releases.formatIssuer(release);
    String issuer = name.isEmpty() ? "" : " by " + name;
    return new SelectedState(
        source.createSnapshot(),
        source,
        release.name(),
        releases.formatWarning(release) + release.name() + ", issued " + time + issuer,
        /* isAmbiguous= */ false);
  }

  static SelectedState fromTime(
      DocumentSnapshot snapshot,
      @Nullable PastState source,
      OffsetDateTime time,
      boolean isAmbiguous) {
    String title = TIME_FORMAT.format(time) + (isAmbiguous ? AMBIGUITY_NOTICE : "");
    return new SelectedState(snapshot, source, title, "Not a release: as of " + title, isAmbiguous);
  }
}
