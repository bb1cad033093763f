package keel.cli.desktop;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The files by which one system starts Keel for the current user. None needs an administrator. */
public sealed interface Desktop permits LinuxDesktop, MacDesktop, WindowsDesktop {
  /**
   * What the entries run.
   *
   * @param launcher the absolute path of the {@code keel} script
   * @param serveOptions further options of {@code keel serve}
   */
  record Target(Path launcher, Path dataDirectory, Path logFile, List<String> serveOptions) {
    /** Returns the command line of {@code keel COMMAND}, the launcher first. */
    List<String> createCommand(String command) throws IOException {
      List<String> words =
          new ArrayList<>(
              List.of(launcher.toString(), command, "--data", dataDirectory.toString()));
      if (!serveOptions.isEmpty() && !command.equals("serve")) {
        words.add("--");
      }
      words.addAll(serveOptions);
      for (String word : words) {
        if (word.chars().anyMatch(Character::isISOControl)) {
          throw new IOException("a shortcut cannot hold the control character in \"" + word + '"');
        }
      }
      return words;
    }
  }

  /** {@code osName} is the system property {@code os.name}. */
  static Desktop selectDesktop(String osName, Map<String, String> environment) {
    if (osName.startsWith("Windows")) {
      return new WindowsDesktop(
          findDirectory(
              environment,
              "APPDATA",
              Path.of(System.getProperty("user.home"), "AppData", "Roaming")));
    }
    Path home = findDirectory(environment, "HOME", Path.of(System.getProperty("user.home")));
    return osName.startsWith("Mac")
        ? new MacDesktop(home)
        : new LinuxDesktop(
            findDirectory(environment, "XDG_CONFIG_HOME", home.resolve(".config")),
            findDirectory(environment, "XDG_DATA_HOME", home.resolve(".local/share")));
  }

  /** Returns "Keel", with the last name of {@code dataDirectory} unless that is "keel" too. */
  static String formatLabel(Path dataDirectory) {
    String name = String.valueOf(dataDirectory.getFileName());
    return name.equalsIgnoreCase("keel") ? "Keel" : "Keel (" + name + ")";
  }

  /** Returns the label in the characters that desktop file ids and launchd labels allow. */
  static String formatId(Path dataDirectory) {
    String label = formatLabel(dataDirectory);
    return label.equals("Keel") ? "keel" : "keel-" + Integer.toHexString(label.hashCode());
  }

  /** Writes or replaces the logon entry and the shortcut. */
  void writeEntries(Target target) throws IOException;

  /** Returns what {@link #writeEntries} creates, each directory after its content. */
  List<Path> listPaths(Path dataDirectory);

  /**
   * Returns the byte sequences by which the entries pass {@code dataDirectory} to {@code --data}.
   */
  List<byte[]> encodeDataOption(Path dataDirectory);

  /**
   * Returns whether the entries under the name of {@code dataDirectory} start another directory.
   */
  default boolean startsOtherDirectory(Path dataDirectory) throws IOException {
    List<byte[]> options = new ArrayList<>(encodeDataOption(dataDirectory));
    if (Files.exists(dataDirectory)) {
      options.addAll(encodeDataOption(dataDirectory.toRealPath()));
    }
    List<Path> files = listPaths(dataDirectory).stream().filter(Files::isRegularFile).toList();
    for (Path file : files) {
      String content = Files.readString(file, StandardCharsets.ISO_8859_1);
      if (options.stream()
          .anyMatch(option -> content.contains(new String(option, StandardCharsets.ISO_8859_1)))) {
        return false;
      }
    }
    return !files.isEmpty();
  }

  /** Returns the command that opens the HTML {@code file} in the user's browser. */
  List<String> createBrowserCommand(Path file);

  private static Path findDirectory(Map<String, String> environment, String name, Path fallback) {
    Path directory = Path.of(environment.getOrDefault(name, ""));
    return directory.isAbsolute() ? directory : fallback;
  }
}
