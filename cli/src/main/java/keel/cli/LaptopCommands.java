package keel.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import keel.cli.desktop.Desktop;
import keel.formats.xml.XmlSyntax;
import keel.peer.JoinPage;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that run a peer without a terminal: at logon, and from a shortcut. */
final class LaptopCommands {
  /** Some programs that open a browser run for as long as it does. */
  private static final Duration BROWSER_FAILURE_TIMEOUT = Duration.ofSeconds(3);

  private LaptopCommands() {}

  /** The options that are passed on to {@code keel serve}. */
  static final class ServeOptions {
    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Parameters(
        paramLabel = "SERVE_OPTION",
        description = "After `--`, options for `keel serve`, other than an invitation.")
    List<String> words = new ArrayList<>();

    /** Returns the options if a peer would accept them in any working directory. */
    List<String> requireValid() {
      List<String> arguments = new ArrayList<>(List.of("serve", "--data", "."));
      arguments.addAll(words);
      CommandLine.ParseResult parsed = Main.parseCommand(arguments).subcommand();
      if (parsed.hasMatchedOption("--join") || parsed.hasMatchedOption("--join-file")) {
        throw new ParameterException(
            command.commandLine(), "paste the invitation on the page that `keel open` shows");
      }
      Path tokenFile = parsed.matchedOptionValue("--token-file", null);
      if (tokenFile != null && !tokenFile.isAbsolute()) {
        throw new ParameterException(command.commandLine(), "--token-file needs an absolute path");
      }
      return words;
    }
  }

  @Command(
      name = "install",
      description = {
        "Start the peer now and at each logon, and add a shortcut that opens the editor.",
        "It affects only the current user. Run it again after moving or upgrading Keel."
      },
      footer = "%nExample:%n  keel install --data ~/keel")
  static final class Install implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin ServeOptions serveOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<String> options = serveOptions.requireValid();
      String launcher = System.getenv("KEEL_LAUNCHER");
      if (launcher == null) {
        throw new IOException("KEEL_LAUNCHER is not set; run this through bin/keel or keel.cmd");
      }
      BackgroundPeer peer = new BackgroundPeer(data.directory);
      Path directory = peer.getDirectory();
      boolean hasManual = peer.ensureStarted(options) != null;
      Desktop desktop = findDesktop();
      if (desktop.startsOtherDirectory(directory)) {
        System.out.println(
            "Replacing \"%s\", which started another directory with the same name"
                .formatted(Desktop.formatLabel(directory)));
      }
      desktop.writeEntries(
          new Desktop.Target(
              Path.of(launcher).toRealPath(), directory, peer.getLogFile(), options));
      desktop.listPaths(directory).stream()
          .filter(Files::isRegularFile)
          .forEach(file -> System.out.println("Wrote " + file));
      System.out.println(
          "Keel is running, and starts at logon. The shortcut \"%s\" opens %s."
              .formatted(
                  Desktop.formatLabel(directory),
                  hasManual ? "the editor" : "a page that asks for the invitation"));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "uninstall",
      description = "Undo `keel install`, and stop the peer. The manual stays in DIR.")
  static final class Uninstall implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException, InterruptedException {
      BackgroundPeer peer = new BackgroundPeer(data.directory);
      Desktop desktop = findDesktop();
      boolean isReplaced = desktop.startsOtherDirectory(peer.getDirectory());
      if (isReplaced) {
        System.out.println(
            "Kept \"%s\", which starts another directory with the same name"
                .formatted(Desktop.formatLabel(peer.getDirectory())));
      }
      boolean hasRemoved = false;
      for (Path path : desktop.listPaths(peer.getDirectory())) {
        if (!isReplaced && Files.deleteIfExists(path)) {
          System.out.println("Removed " + path);
          hasRemoved = true;
        }
      }
      if (!hasRemoved && !isReplaced) {
        System.out.println("Keel is not installed for " + peer.getDirectory());
      } else if (peer.stopProcess()) {
        System.out.println("Stopped the peer. " + peer.getDirectory() + " is kept.");
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "start",
      description = "Run the peer in the background, unless it runs. It logs to DIR/serve.log.")
  static final class Start implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin ServeOptions serveOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
      boolean hasManual =
          new BackgroundPeer(data.directory).ensureStarted(serveOptions.requireValid()) != null;
      System.out.println(
          hasManual ? "The peer is running" : "The peer waits for an invitation; run `keel open`");
      return ExitCode.OK;
    }
  }

  @Command(name = "stop", description = "Stop the peer, if it runs.")
  static final class Stop implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException, InterruptedException {
      boolean hasStopped = new BackgroundPeer(data.directory).stopProcess();
      System.out.println(hasStopped ? "Stopped the peer" : "No peer is running");
      return ExitCode.OK;
    }
  }

  @Command(name = "open", description = "Open the editor in the browser, after `keel start`.")
  static final class Open implements Callable<Integer> {
    private static final String LINK_FILE_NAME = "editor.html";

    @Mixin DataOption data;
    @Mixin ServeOptions serveOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
      BackgroundPeer background = new BackgroundPeer(data.directory);
      Path directory = background.getDirectory();
      String fileName = JoinPage.FILE_NAME;
      try {
        VerifiedPeer peer = background.ensureStarted(serveOptions.requireValid());
        if (peer != null) {
          // A file, because other users can read a URL, and its token, on a command line.
          fileName = LINK_FILE_NAME;
          new DataDirectory(directory)
              .writeSideFile(
                  fileName,
                  JoinPage.formatRedirect(peer.getEditorUrl()).getBytes(StandardCharsets.UTF_8));
        }
      } catch (IOException | StorageException e) {
        showFailure(e);
        throw e;
      }
      openInBrowser(directory.resolve(fileName));
      return ExitCode.OK;
    }

    /** A shortcut has no terminal, so the browser shows the message too. */
    private static void showFailure(Exception failure) throws InterruptedException {
      StringBuilder page =
          new StringBuilder(
              "<!doctype html><meta charset=\"utf-8\"><title>Keel</title><h1>Keel cannot open the editor</h1><p>");
      XmlSyntax.appendEscaped(page, Failures.describeFailure(failure), false);
      try {
        openInBrowser(Files.writeString(Files.createTempFile("keel-error-", ".html"), page));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }

    private static void openInBrowser(Path file) throws IOException, InterruptedException {
      List<String> command = findDesktop().createBrowserCommand(file);
      String advice = "; open " + file + " in a browser";
      Process process;
      try {
        process =
            new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
      } catch (IOException e) {
        throw new IOException("cannot run " + command.getFirst() + advice, e);
      }
      if (process.waitFor(BROWSER_FAILURE_TIMEOUT) && process.exitValue() != 0) {
        throw new IOException(
            command.getFirst() + " failed with status " + process.exitValue() + advice);
      }
    }
  }

  private static Desktop findDesktop() {
    return Desktop.selectDesktop(System.getProperty("os.name"), System.getenv());
  }
}
