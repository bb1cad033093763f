package keel.cli.desktop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks what can be checked of the entries for macOS and Windows on any POSIX system. */
class DesktopTest {
  @TempDir Path home;

  @Test
  void macEntriesPassTheDataDirectoryUnchanged() throws Exception {
    Path launcher =
        Files.writeString(home.resolve("print arguments"), "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    Path data = home.resolve("R&D's <$HOME> \"keel\"");
    Desktop desktop = Desktop.selectDesktop("Mac OS X", Map.of("HOME", home.toString()));

    desktop.writeEntries(
        new Desktop.Target(launcher, data, data.resolve("serve.log"), List.of("--no-discovery")));

    List<Path> paths = desktop.listPaths(data);
    Path agent = paths.getFirst();
    assertThat(agent).hasParentRaw(home.resolve("Library/LaunchAgents"));
    assertThat(agent).hasFileName(readProperty(agent, "Label", "") + ".plist");
    assertThat(List.of(1, 2, 3, 4, 5))
        .map(index -> readProperty(agent, "ProgramArguments", "/string[" + index + "]"))
        .containsExactly(launcher.toString(), "serve", "--data", data.toString(), "--no-discovery");
    Path contents = paths.getLast().resolve("Contents");
    String executable = readProperty(contents.resolve("Info.plist"), "CFBundleExecutable", "");
    Process shortcut = new ProcessBuilder(contents.resolve("MacOS", executable).toString()).start();
    assertThat(new String(shortcut.getInputStream().readAllBytes(), UTF_8).lines())
        .containsExactly("open", "--data", data.toString(), "--", "--no-discovery");
    assertThat(desktop.startsOtherDirectory(data)).isFalse();
    assertThat(desktop.startsOtherDirectory(data.resolve(data.getFileName()))).isTrue();
    for (Path path : paths) {
      Files.delete(path);
    }
    assertThat(home.resolve("Applications")).isEmptyDirectory();
  }

  @Test
  void windowsRefusesANameThatCmdWouldExpand() {
    Desktop desktop = Desktop.selectDesktop("Windows 11", Map.of("APPDATA", home.toString()));
    Path data = home.resolve("%USERNAME%");

    assertThatThrownBy(
            () ->
                desktop.writeEntries(
                    new Desktop.Target(home, data, data.resolve("log"), List.of())))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("cmd.exe would alter");
    assertThat(home).isEmptyDirectory();
  }

  private static String readProperty(Path file, String key, String path) throws Exception {
    return XPathFactory.newInstance()
        .newXPath()
        .evaluate(
            "/plist/dict/key[.='" + key + "']/following-sibling::*[1]" + path,
            DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(file.toFile()));
  }
}
