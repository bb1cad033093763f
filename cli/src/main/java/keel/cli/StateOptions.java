package keel.cli;

import keel.peer.http.HttpException;
import keel.peer.past.StateSelector;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that name a state of the manual, and an earlier one to compare it with. */
final class StateOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--release",
      paramLabel = "NAME",
      description = "Read this release, by name or id. Default: the present state.")
  @Nullable String release;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description =
          "Read the edits made up to a date or time, such as 2027-03-01, 2027-03-01T14:30 or now.")
  @Nullable String time;

  @Option(
      names = "--since-release",
      paramLabel = "NAME",
      description = "Compare with this release. An html, site or pdf export then has change bars.")
  @Nullable String baselineRelease;

  @Option(
      names = "--since-time",
      paramLabel = "TIME",
      description = "Compare with the manual as of this date or time.")
  @Nullable String baselineTime;

  StateSelector parseState() {
    return parseSelector(release, time);
  }

  @Nullable StateSelector parseBaseline() {
    return baselineRelease == null && baselineTime == null
        ? null
        : parseSelector(baselineRelease, baselineTime);
  }

  /**
   * Returns the options as further query parameters. Times get this process's offset, not the
   * peer's.
   */
  String formatParameters() {
    return formatSelector(parseState(), "release", "asOf")
        + formatSelector(parseBaseline(), "sinceRelease", "sinceTime");
  }

  private StateSelector parseSelector(@Nullable String releaseName, @Nullable String timeText) {
    try {
      return StateSelector.parseValues(releaseName, timeText);
    } catch (HttpException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }

  private static String formatSelector(
      @Nullable StateSelector selector, String releaseParameter, String timeParameter) {
    return switch (selector) {
      case null -> "";
      case StateSelector.Released released ->
          PeerQuery.formatParameter(releaseParameter, released.reference());
      case StateSelector.Dated dated ->
          PeerQuery.formatParameter(timeParameter, dated.time().toString());
      case StateSelector.Present present ->
          PeerQuery.formatParameter(timeParameter, present.isDated() ? "now" : null);
    };
  }
}
