package keel.cli.desktop;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Desktop entries, as freedesktop.org specifies them for autostart and the application menu. */
record LinuxDesktop(Path configDirectory, Path dataHome) implements Desktop {
  @Override
  public void writeEntries(Target target) throws IOException {
    List<Path> files = listPaths(target.dataDirectory());
    // In the foreground: a session manager may end whatever an entry leaves behind.
    writeEntry(files.getFirst(), target, "serve");
    writeEntry(files.getLast(), target, "open");
  }

  @Override
  public List<Path> listPaths(Path dataDirectory) {
    String name = Desktop.formatId(dataDirectory) + ".desktop";
    return List.of(
        configDirectory.resolve("autostart").resolve(name),
        dataHome.resolve("applications").resolve(name));
  }

  @Override
  public List<byte[]> encodeDataOption(Path dataDirectory) {
    String option = quoteWords(List.of("--data", dataDirectory.toString()));
    return List.of(escapeValue(option).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public List<String> createBrowserCommand(Path file) {
    return List.of("xdg-open", file.toString());
  }

  private static void writeEntry(Path file, Target target, String command) throws IOException {
    String commandLine = quoteWords(target.createCommand(command));
    Files.createDirectories(file.getParent());
    Files.writeString(
        file,
        """
        [Desktop Entry]
        Type=Application
        Name=%s
        Exec=%s
        Icon=accessories-text-editor
        Categories=Office;
        Terminal=false
        """
            .formatted(
                escapeValue(Desktop.formatLabel(target.dataDirectory())),
                escapeValue(commandLine)));
  }

  private static String quoteWords(List<String> words) {
    return words.stream()
        .map(word -> '"' + word.replaceAll("[\"`$\\\\]", "\\\\$0").replace("%", "%%") + '"')
        .collect(Collectors.joining(" "));
  }

  private static String escapeValue(String value) {
    return value.replace("\\", "\\\\");
  }
}
