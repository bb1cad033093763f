package keel.cli.desktop;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import keel.formats.xml.XmlSyntax;

/** A launchd agent, and an application bundle around a script. Never run on macOS. */
record MacDesktop(Path home) implements Desktop {
  @Override
  public void writeEntries(Target target) throws IOException {
    Path data = target.dataDirectory();
    String log = formatString(target.logFile().toString());
    writePropertyList(
        getAgentFile(data),
        """
        <key>Label</key>%s
        <key>ProgramArguments</key><array>%s</array>
        <key>RunAtLoad</key><true/>
        <key>ProcessType</key><string>Interactive</string>
        <key>StandardOutPath</key>%s
        <key>StandardErrorPath</key>%s
        """
            .formatted(
                formatString(formatIdentifier(data)),
                target.createCommand("serve").stream()
                    .map(MacDesktop::formatString)
                    .collect(Collectors.joining()),
                log,
                log));
    Path contents = getBundle(data).resolve("Contents");
    writePropertyList(
        contents.resolve("Info.plist"),
        """
        <key>CFBundleIdentifier</key>%s
        <key>CFBundleExecutable</key><string>keel</string>
        <key>CFBundlePackageType</key><string>APPL</string>
        <key>LSUIElement</key><true/>
        """
            .formatted(formatString(formatIdentifier(data) + ".shortcut")));
    Path script = Files.createDirectories(contents.resolve("MacOS")).resolve("keel");
    Files.writeString(
        script,
        """
        #!/bin/sh
        # In a process group of its own, since launchd ends this script's group when it exits.
        set -m
        %s &
        wait $!
        """
            .formatted(quoteWords(target.createCommand("open"))));
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  @Override
  public List<Path> listPaths(Path dataDirectory) {
    Path bundle = getBundle(dataDirectory);
    return List.of(
        getAgentFile(dataDirectory),
        bundle.resolve("Contents/MacOS/keel"),
        bundle.resolve("Contents/MacOS"),
        bundle.resolve("Contents/Info.plist"),
        bundle.resolve("Contents"),
        bundle);
  }

  @Override
  public List<byte[]> encodeDataOption(Path dataDirectory) {
    return List.of(
        (formatString("--data") + formatString(dataDirectory.toString()))
            .getBytes(StandardCharsets.UTF_8),
        quoteWords(List.of("--data", dataDirectory.toString())).getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public List<String> createBrowserCommand(Path file) {
    return List.of("open", file.toString());
  }

  private Path getAgentFile(Path dataDirectory) {
    return home.resolve("Library/LaunchAgents").resolve(formatIdentifier(dataDirectory) + ".plist");
  }

  private Path getBundle(Path dataDirectory) {
    return home.resolve("Applications").resolve(Desktop.formatLabel(dataDirectory) + ".app");
  }

  private static String formatIdentifier(Path dataDirectory) {
    return "local." + Desktop.formatId(dataDirectory);
  }

  private static String quoteWords(List<String> words) {
    return words.stream()
        .map(word -> "'" + word.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" "));
  }

  private static String formatString(String value) {
    StringBuilder element = new StringBuilder("<string>");
    XmlSyntax.appendEscaped(element, value, false);
    return element.append("</string>").toString();
  }

  private static void writePropertyList(Path file, String entries) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(
        file,
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<plist version=\"1.0\"><dict>\n"
            + entries
            + "</dict></plist>\n");
  }
}
