package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.queryPeer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Installs into a temporary home directory, with a script in place of the browser. */
@EnabledOnOs(OS.LINUX)
class LaptopCommandsTest extends ProcessFixture {
  private static final List<String> SERVE_OPTIONS =
      List.of("--", "--no-discovery", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0");

  private Path home;
  private Path openedFile;

  @BeforeEach
  void createHome() throws IOException {
    home = Files.createDirectory(directory.resolve("home"));
    openedFile = directory.resolve("opened");
    Path browser = Files.createDirectory(directory.resolve("path")).resolve("xdg-open");
    Files.writeString(
        browser,
        "#!/bin/sh\nprintf %%s \"$1\" >'%1$s.new'; mv '%1$s.new' '%1$s'\n".formatted(openedFile));
    Files.setPosixFilePermissions(browser, PosixFilePermissions.fromString("rwx------"));
  }

  @AfterEach
  void stopBackgroundPeer() throws Exception {
    runKeel("stop").requireSuccess();
  }

  @Test
  void entriesStartThePeerAndOpenTheEditorUntilTheyAreRemoved() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/gio")), "gio is not installed");
    data = Files.move(data, directory.resolve("Kühl 100%f $HOME 'a' \"b\" `c` \\d"));
    String export = queryPeer("export", data);

    runWithServeOptions("install").requireSuccess();
    long processId = readEndpoint().pid();
    runWithServeOptions("install").requireSuccess();
    assertThat(readEndpoint().pid()).isEqualTo(processId);
    List<Path> entries = listHomeFiles();
    assertThat(entries)
        .map(Path::getParent)
        .containsExactly(
            home.resolve(".config/autostart"), home.resolve(".local/share/applications"));

    assertThat(runKeel("stop").requireSuccess()).contains("Stopped");
    launchEntry(entries.getFirst());
    Polling.waitUntil("the logon entry starts the peer", () -> Endpoint.readFrom(data).isPresent());
    assertThat(openedFile).doesNotExist();

    runKeel("stop").requireSuccess();
    launchEntry(entries.getLast());
    Path page = waitForOpenedPage();
    assertThat(page).content().contains("url=" + readEndpoint().editorUrl());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(page)))
        .isEqualTo("rw-------");

    assertThat(runKeel("uninstall").requireSuccess()).contains("Stopped");
    assertThat(listHomeFiles()).isEmpty();
    assertThat(Endpoint.readFrom(data)).isEmpty();
    assertThat(queryPeer("export", data)).isEqualTo(export);
    assertThat(runKeel("uninstall").requireSuccess()).contains("not installed");
  }

  @Test
  void newLaptopOpensTheJoinPageAndCanStillBeRestored() throws Exception {
    Path backup = data;
    data = directory.resolve("new");

    assertThat(runWithServeOptions("install").requireSuccess()).contains("invitation");
    String joinPage = Files.readString(data.resolve("join.html"));
    runWithServeOptions("open").requireSuccess();
    assertThat(waitForOpenedPage()).hasFileName("join.html").hasContent(joinPage);

    runKeel("uninstall").requireSuccess();
    assertThat(data.resolve("join.html")).doesNotExist();
    KEEL.runCommand("restore", "--data", data, "--from", backup).requireSuccess();
  }

  @Test
  void stopSparesTheProcessThatHasTheIdOfAKilledPeer() throws Exception {
    Process other = new ProcessBuilder("sleep", "600").start();
    try {
      Path stale = Files.writeString(data.resolve("join.html"), "<!-- pid=" + other.pid() + " -->");
      Files.setLastModifiedTime(stale, FileTime.fromMillis(System.currentTimeMillis() - 60_000));

      assertThat(runKeel("stop").requireSuccess()).contains("No peer is running");
      assertThat(other.isAlive()).isTrue();
    } finally {
      other.destroy();
    }
  }

  @Test
  void directoryThatWaitsForAnInvitationHasOneProcess() throws Exception {
    data = directory.resolve("new");
    runWithServeOptions("start").requireSuccess();

    assertFailure(Workspace.runServe(data), 1, "in use");
    assertThat(runKeel("stop").requireSuccess()).contains("Stopped");
    assertThat(runKeel("stop").requireSuccess()).contains("No peer is running");
  }

  @Test
  void stopEndsAPeerThatWaitsForItsSource() throws Exception {
    String invitation;
    try (PeerProcess source = PeerProcess.launch(KEEL, data)) {
      source.awaitEndpoint();
      invitation = queryPeer("invite", data).strip();
    }
    data = directory.resolve("joiner");

    try (PeerProcess joiner = PeerProcess.launch(KEEL, data, "--join", invitation)) {
      Polling.waitUntil("the peer joins", () -> joiner.readLog().contains("joining: waiting"));

      assertThat(runKeel("stop").requireSuccess()).contains("Stopped");
      Polling.waitUntil("the peer has ended", () -> !joiner.isAlive());
    }
  }

  /** Earlier releases, like commands, lock the whole file. */
  @Test
  void startFailsWhileAnotherProgramHoldsTheLock() throws Exception {
    try (FileChannel channel = FileChannel.open(data.resolve("lock"), StandardOpenOption.WRITE)) {
      assertThat(channel.lock().isValid()).isTrue();

      assertFailure(runWithServeOptions("start"), 1, "did not start", "another release");
      assertFailure(runKeel("stop"), 1, "nothing was stopped");
    }
  }

  @Test
  void backgroundPeerLeadsItsOwnSession() throws Exception {
    runWithServeOptions("start").requireSuccess();

    String processId = Long.toString(readEndpoint().pid());
    String status = Files.readString(Path.of("/proc", processId, "stat"));
    // The state, the parent, the process group and the session follow the name.
    assertThat(status.substring(status.lastIndexOf(')') + 2).split(" ", 5)[3]).isEqualTo(processId);
  }

  @Test
  void uninstallKeepsTheEntriesOfAnotherDirectoryWithTheSameName() throws Exception {
    Path oldData = data;
    Path newData = directory.resolve("new-disk").resolve(data.getFileName());
    runWithServeOptions("install").requireSuccess();
    data = newData;
    assertThat(runWithServeOptions("install").requireSuccess()).contains("Replacing");

    data = oldData;
    assertThat(runKeel("uninstall").requireSuccess()).contains("Kept", "Stopped");
    assertThat(listHomeFiles()).hasSize(2);
    data = newData;
    assertThat(runKeel("uninstall").requireSuccess()).contains("Removed", "Stopped");
    assertThat(listHomeFiles()).isEmpty();
  }

  @Test
  void failedStartInstallsNothingAndIsShownInTheBrowser() throws Exception {
    String[] options = {"--", "--token-file", directory.resolve("<absent>").toString()};

    assertFailure(runKeel("install", options), 1, "did not start", "no such file");
    assertFailure(runKeel("install", "--", "--join", "secret"), 2, "paste the invitation");
    assertFailure(runKeel("install", "--", "--lisen"), 2, "--lisen");
    assertFailure(runKeel("open", options), 1, "did not start");

    assertThat(listHomeFiles()).isEmpty();
    Path page = waitForOpenedPage();
    assertThat(page).content().contains("&lt;absent&gt;: no such file");
    Files.delete(page);
  }

  private Launcher createLauncher(Launcher base) {
    return base.withEnvironment("HOME", home.toString())
        .withEnvironment("XDG_CONFIG_HOME", "")
        .withEnvironment("XDG_DATA_HOME", "")
        .withEnvironment("LC_ALL", "C.UTF-8")
        .withEnvironment("PATH", directory.resolve("path") + ":" + System.getenv("PATH"));
  }

  private CommandResult runKeel(String command, String... options) throws Exception {
    List<Object> arguments = new ArrayList<>(List.of(command, "--data", data));
    arguments.addAll(List.of(options));
    return createLauncher(KEEL).runCommand(arguments.toArray());
  }

  private CommandResult runWithServeOptions(String command) throws Exception {
    return runKeel(command, SERVE_OPTIONS.toArray(String[]::new));
  }

  /** GLib parses and runs the entry, as it does in a GNOME session. */
  private void launchEntry(Path entry) throws Exception {
    createLauncher(Launcher.ofScript(Path.of("/usr/bin/gio")))
        .runCommand("launch", entry)
        .requireSuccess();
  }

  private Path waitForOpenedPage() throws Exception {
    Polling.waitUntil("the browser opens a page", () -> Files.exists(openedFile));
    return Path.of(Files.readString(openedFile));
  }

  private Endpoint readEndpoint() throws IOException {
    return Endpoint.readFrom(data).orElseThrow();
  }

  private List<Path> listHomeFiles() throws IOException {
    try (Stream<Path> files = Files.walk(home)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
