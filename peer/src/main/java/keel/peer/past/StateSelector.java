package keel.peer.past;

import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import keel.formats.json.JsonReader;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import org.jspecify.annotations.Nullable;

/** Names a state of the manual. */
public sealed interface StateSelector {
  /** The present state; {@code isDated} if an export states the time. */
  record Present(boolean isDated) implements StateSelector {}

  /** The release with the id or name {@code reference}. */
  record Released(String reference) implements StateSelector {}

  /** The edits that were made up to {@code time}. */
  record Dated(OffsetDateTime time) implements StateSelector {}

  /** Reads the query parameters {@code release} and {@code asOf}. */
  static StateSelector parseState(Exchange exchange) {
    return parseValues(exchange.getQueryParameter("release"), exchange.getQueryParameter("asOf"));
  }

  /** Reads {@code sinceRelease} and {@code sinceTime}; returns null if both are absent. */
  static @Nullable StateSelector parseBaseline(Exchange exchange) {
    return parseBaseline(
        exchange.getQueryParameter("sinceRelease"), exchange.getQueryParameter("sinceTime"));
  }

  static @Nullable StateSelector parseBaseline(@Nullable String release, @Nullable String time) {
    return release == null && time == null ? null : parseValues(release, time);
  }

  static StateSelector parseValues(@Nullable String release, @Nullable String time) {
    if (time == null) {
      return release == null ? new Present(false) : new Released(release);
    }
    if (release != null) {
      throw HttpException.createBadRequest(
          "a state is named by a release and by a time, expected only one");
    }
    return time.equals("now") ? new Present(true) : new Dated(parseTime(time));
  }

  /** A date stands for the end of that day, and a time without an offset is in the local zone. */
  private static OffsetDateTime parseTime(String text) {
    try {
      if (text.matches("\\d{4}-\\d\\d-\\d\\d.*")) {
        TemporalAccessor time =
            DateTimeFormatter.ISO_DATE_TIME.parse(
                text.length() == "2000-01-01".length()
                    ? text + "T23:59:59.999"
                    : text.replaceFirst("^(.{10}) ", "$1T"));
        return time.isSupported(ChronoField.OFFSET_SECONDS)
            ? OffsetDateTime.from(time)
            : LocalDateTime.from(time).atZone(ZoneId.systemDefault()).toOffsetDateTime();
      }
    } catch (DateTimeParseException ignored) {
      // The error below names the expected forms.
    }
    throw HttpException.createBadRequest(
        "the time is "
            + JsonReader.quoteValue(text)
            + ", expected now or a form like 2027-03-01, 2027-03-01T14:30 or 2027-03-01T14:30+01:00");
  }
}
