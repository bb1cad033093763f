package keel.testkit.cli;

import static keel.testkit.cli.Workspace.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Launcher;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the scripts of {@code bin/} in a miniature checkout, with mocks of Maven and the JVM. The
 * mock build copies the one source file into the jar, and the mock JVM prints that jar.
 */
class LauncherScriptTest {
  private static final String MOCK_MAVEN =
      """
      #!/bin/sh
      echo build >>"$BUILD_RECORD"
      echo "output of Maven"
      grep -q invalid cli/src/main/Source && exit 1
      mkdir -p cli/target/launcher/lib
      cp cli/src/main/Source cli/target/launcher/lib/keel-cli.jar
      """;

  private static final String MOCK_JAVA =
      """
      #!/bin/sh
      case "$*" in *TrainingRun*) exit 1 ;; *batch.options*) printf 'batch|' ;; esac
      main() {
        while [ "$1" != -jar ]; do
          case $1 in -DZstdNativePath=*) library=${1#*=} ;; esac
          shift
        done
        jar=$2
        shift 2
        [ "${1:-}" = wait ] && echo started && read -r line
        [ "${1:-}" = print-library ] && exec cat "$library"
        printf '%s|' "$(cat "$jar")" "$$" "$PWD" "$@"
      }
      main "$@"
      """;

  /** Its arguments are {@code --extract --file JAR --dir DIRECTORY ENTRY}. */
  private static final String MOCK_JAR_TOOL =
      """
      #!/bin/sh
      mkdir -p "$5/$6" && printf 'native code' >"$5/$6/library"
      """;

  @TempDir Path directory;
  private Path checkout;
  private Path sourceFile;
  private Path jdk;
  private Launcher launcher;

  @BeforeEach
  void createCheckout() throws Exception {
    checkout = Files.createDirectory(directory.resolve("check out"));
    Path scripts = Launcher.findCheckout().resolve("bin");
    Launcher.runCommand(new ProcessBuilder("cp", "-R", scripts.toString(), checkout.toString()))
        .requireSuccess();
    sourceFile = writeFile(checkout.resolve("cli/src/main/Source"), "first");
    writeFile(checkout.resolve("cli/src/main/launcher/jvm.options"), "");
    jdk = directory.resolve("jdk");
    writeFile(jdk.resolve("release"), "IMPLEMENTOR=\"Mock\"\nJAVA_VERSION=\"25.0.1\"\n");
    writeFile(jdk.resolve("bin/javac"), "");
    writeFile(jdk.resolve("bin/java"), MOCK_JAVA);
    writeFile(jdk.resolve("bin/jar"), MOCK_JAR_TOOL);
    writeFile(jdk.resolve("bin/mvn"), MOCK_MAVEN);
    launcher =
        Launcher.ofScript(checkout.resolve("bin/keel"))
            .withEnvironment("KEEL_JAVA_HOME", jdk.toString())
            // The checkout has no editor to build.
            .withEnvironment("KEEL_EDITOR_DIRECTORY", directory.toString())
            .withEnvironment("PATH", jdk.resolve("bin") + ":" + System.getenv("PATH"))
            .withEnvironment("BUILD_RECORD", directory.resolve("builds").toString());
  }

  @Test
  void jvmInheritsProcessIdDirectoryAndArgumentsThroughASymbolicLink() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("link"), Path.of("check out/bin/keel"));
    Process process =
        new Launcher(List.of(link.toString()), launcher.environment())
            .createProcessBuilder(List.of("a b", "*"))
            .directory(jdk.toFile())
            .start();

    assertThat(readOutput(process))
        .isEqualTo("first|" + process.pid() + "|" + jdk.toRealPath() + "|a b|*|");
  }

  @Test
  void onlyBatchCommandsGetTheBatchOptions() throws Exception {
    for (String command : List.of("init", "import", "export")) {
      assertThat(launcher.runCommand(command).requireSuccess()).startsWith("batch|first|");
    }
    assertThat(launcher.runCommand("serve", "export").requireSuccess()).startsWith("first|");
  }

  @Test
  void jvmGetsTheExtractedZstandardLibrary() throws Exception {
    assertThat(launcher.runCommand("print-library").requireSuccess()).isEqualTo("native code");
  }

  @Test
  void concurrentLaunchersShareOneBuild() throws Exception {
    List<Process> processes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      processes.add(launcher.createProcessBuilder(List.of()).start());
    }

    for (Process process : processes) {
      assertThat(readOutput(process)).startsWith("first|");
    }
    assertThat(countBuilds()).isEqualTo(1);
  }

  @Test
  void contentDecidesStalenessAndModificationTimeDoesNot() throws Exception {
    launcher.runCommand().requireSuccess();
    Files.setLastModifiedTime(sourceFile, FileTime.fromMillis(Long.MAX_VALUE >> 20));
    launcher.runCommand().requireSuccess();
    assertThat(countBuilds()).isEqualTo(1);

    Files.writeString(sourceFile, "other");
    Files.setLastModifiedTime(sourceFile, FileTime.fromMillis(0));

    assertThat(launcher.runCommand().requireSuccess()).startsWith("other|");
  }

  @Test
  void rebuildsKeepTheFilesOfARunningProcessAndRemoveUnusedOnes() throws Exception {
    Process running = launcher.createProcessBuilder(List.of("wait")).start();
    try {
      assertThat(running.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("started");
      for (int version = 0; version < 4; version++) {
        Files.writeString(sourceFile, "version " + version);
        assertThat(launcher.runCommand().requireSuccess()).startsWith("version " + version);
      }

      running.getOutputStream().close();

      assertThat(running.inputReader(StandardCharsets.UTF_8).readLine()).startsWith("first|");
      try (var entries = Files.list(checkout.resolve(".build"))) {
        assertThat(entries.filter(Files::isDirectory)).hasSize(3);
      }
    } finally {
      running.destroyForcibly();
    }
  }

  @Test
  void failedBuildNeverRunsAnOlderOne() throws Exception {
    launcher.runCommand().requireSuccess();

    Files.writeString(sourceFile, "invalid");
    assertFailure(launcher.runCommand(), 1, "output of Maven", "the build failed");

    Files.writeString(sourceFile, "corrected");
    assertThat(launcher.runCommand().requireSuccess()).startsWith("corrected|");
  }

  @Test
  void oldJdkGetsInstallationAdvice() throws Exception {
    Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");

    assertFailure(launcher.runCommand(), 1, "no JDK 25", "apt install", "adoptium.net");
  }

  @Test
  void missingToolIsInstalledOnceAndOnlyIfAllowed() throws Exception {
    writeFile(jdk.resolve("bin/node"), "#!/bin/sh\nexit 1\n");
    writeFile(
        jdk.resolve("bin/micromamba"),
        """
        #!/bin/sh
        mkdir -p "$5/bin" && cd "$5/bin" && echo '#!/bin/sh' | tee node >npm && chmod +x node npm
        """);
    Launcher script =
        new Launcher(
                List.of("sh", "-c", "cd \"$0\" && . bin/lib/find-node.sh && require_node"),
                launcher.environment())
            .withEnvironment("KEEL_TOOL_DIRECTORY", directory.resolve("tools").toString());

    CommandResult forbidden = script.withEnvironment("KEEL_INSTALL", "0").runCommand(checkout);
    CommandResult first = script.withEnvironment("KEEL_INSTALL", "1").runCommand(checkout);
    CommandResult second = script.runCommand(checkout);

    assertFailure(forbidden, 1, "needs npm and Node.js");
    first.requireSuccess();
    assertThat(first.errorOutput()).contains("installing \"nodejs=22\" with micromamba");
    second.requireSuccess();
    assertThat(second.errorOutput()).isEmpty();
  }

  private int countBuilds() throws IOException {
    return Files.readAllLines(directory.resolve("builds")).size();
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  private static Path writeFile(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
    return Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
