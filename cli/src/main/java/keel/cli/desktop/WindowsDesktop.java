package keel.cli.desktop;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Shortcuts to {@code keel.cmd} in the user's Start menu and its Startup directory. */
record WindowsDesktop(Path applicationData) implements Desktop {
  @Override
  public void writeEntries(Target target) throws IOException {
    List<Path> files = listPaths(target.dataDirectory());
    // In the background: a foreground peer would have a console window, and end when that closes.
    writeShortcut(files.getFirst(), target, "start");
    writeShortcut(files.getLast(), target, "open");
  }

  @Override
  public List<Path> listPaths(Path dataDirectory) {
    Path programs = applicationData.resolve("Microsoft", "Windows", "Start Menu", "Programs");
    String name = Desktop.formatLabel(dataDirectory) + ".lnk";
    return List.of(programs.resolve("Startup", name), programs.resolve(name));
  }

  @Override
  public List<byte[]> encodeDataOption(Path dataDirectory) {
    String option = quoteWords(List.of("--data", dataDirectory.toString()));
    return List.of(option.getBytes(StandardCharsets.UTF_16LE));
  }

  @Override
  public List<String> createBrowserCommand(Path file) {
    return List.of("rundll32", "url.dll,FileProtocolHandler", file.toString());
  }

  private static void writeShortcut(Path file, Target target, String command) throws IOException {
    List<String> words = target.createCommand(command);
    for (String word : words) {
      if (word.contains("%") || word.contains("\"")) {
        throw new IOException("cmd.exe would alter the % or \" in " + word + "; use another name");
      }
    }
    Files.createDirectories(file.getParent());
    ShellLinks.writeLink(file, target.launcher(), quoteWords(words.subList(1, words.size())));
  }

  private static String quoteWords(List<String> words) {
    return words.stream()
        // A backslash before the closing quote would escape it.
        .map(word -> word.matches("[a-z-]+") ? word : '"' + word.replaceAll("\\\\+$", "$0$0") + '"')
        .collect(Collectors.joining(" "));
  }
}
