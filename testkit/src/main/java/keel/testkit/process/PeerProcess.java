package keel.testkit.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One {@code keel serve} process on a data directory, across restarts. Signals go to the process id
 * that this object started, never to a name. The process writes its output to {@code DIR.log},
 * beside the data directory. Thread-safe, but only one thread at a time may restart the process.
 */
public final class PeerProcess implements AutoCloseable {
  private static final String ANY_LOOPBACK_PORT = "127.0.0.1:0";

  private final Launcher launcher;
  private final Path dataDirectory;
  private final List<String> options;
  private volatile Process process;

  private PeerProcess(Launcher launcher, Path dataDirectory, List<String> options)
      throws IOException {
    this.launcher = launcher;
    this.dataDirectory = dataDirectory.toAbsolutePath();
    this.options = options;
    this.process = spawnProcess(ANY_LOOPBACK_PORT);
  }

  /**
   * Starts a peer and returns at once. Multicast discovery is off, and {@code --listen} and {@code
   * --http} are free loopback ports unless {@code options} names them.
   */
  public static PeerProcess launch(Launcher launcher, Path dataDirectory, String... options)
      throws IOException {
    return new PeerProcess(launcher, dataDirectory, List.of(options));
  }

  /** Like {@link #launch}, but returns once the peer can be read and edited. */
  public static PeerProcess start(Launcher launcher, Path dataDirectory, String... options)
      throws IOException, InterruptedException {
    PeerProcess peer = launch(launcher, dataDirectory, options);
    try {
      peer.awaitEndpoint();
      return peer;
    } catch (IOException | InterruptedException | RuntimeException e) {
      peer.close();
      throw e;
    }
  }

  /** Waits for the endpoint file of the current process; throws with its log if it exits first. */
  public Endpoint awaitEndpoint() throws IOException, InterruptedException {
    Process current = process;
    Polling.waitUntil(
        "process " + current.pid() + " writes endpoint.json in " + dataDirectory,
        Launcher.COMMAND_TIMEOUT,
        () -> {
          if (!current.isAlive()) {
            throw new IOException(
                "peer in %s exited with status %d:%n%s"
                    .formatted(dataDirectory, current.exitValue(), readLog()));
          }
          return Endpoint.readFrom(dataDirectory).filter(e -> e.pid() == current.pid()).isPresent();
        });
    return Endpoint.readFrom(dataDirectory).orElseThrow();
  }

  /** Returns a client of the current process. A restart needs a new client. */
  public PeerClient createClient() throws IOException, InterruptedException {
    return new PeerClient(awaitEndpoint());
  }

  /** Sends SIGTERM, waits for the process to exit and returns its exit status. */
  public int stop() throws IOException, InterruptedException {
    process.destroy();
    return awaitExit();
  }

  /** Sends SIGKILL and waits for the process to exit. */
  public void kill() {
    // After the exit, onExit would wait for any later process that has the same id.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException, InterruptedException {
    signalProcess("STOP");
  }

  /** Waits until every thread has stopped after {@link #pause}; a system call finishes first. */
  public void awaitPause() throws IOException, InterruptedException {
    String script =
        "while grep -qs '^State:.[RSD]' /proc/%d/task/*/status; do sleep 0.01; done"
            .formatted(process.pid());
    Launcher.runCommand(new ProcessBuilder("sh", "-c", script)).requireSuccess();
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException, InterruptedException {
    signalProcess("CONT");
  }

  /** Kills the process if it is alive, and starts the peer again on new free ports. */
  public Endpoint restart() throws IOException, InterruptedException {
    return restartOn(ANY_LOOPBACK_PORT);
  }

  /** Like {@link #restart}, with {@code listenAddress} as the default of {@code --listen}. */
  public Endpoint restartOn(String listenAddress) throws IOException, InterruptedException {
    kill();
    process = spawnProcess(listenAddress);
    return awaitEndpoint();
  }

  public int awaitExit() throws IOException, InterruptedException {
    Process current = process;
    if (!current.waitFor(Polling.DEFAULT_TIMEOUT)) {
      throw new IOException(
          "process " + current.pid() + " did not exit within " + Polling.DEFAULT_TIMEOUT);
    }
    return current.exitValue();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public long getPid() {
    return process.pid();
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the standard output and standard error of all runs so far. */
  public String readLog() throws IOException {
    return new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8);
  }

  @Override
  public void close() {
    kill();
  }

  /** Sends the signal named {@code signal}, such as {@code INT}, to the process {@code pid}. */
  public static void sendSignal(long pid, String signal) throws IOException, InterruptedException {
    Launcher.runCommand(new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid))
        .requireSuccess();
  }

  /** The id of a process that has exited may belong to another process by now. */
  private void signalProcess(String signal) throws IOException, InterruptedException {
    Process current = process;
    if (!current.isAlive()) {
      throw new IOException(
          "peer in %s exited with status %d before SIG%s:%n%s"
              .formatted(dataDirectory, current.exitValue(), signal, readLog()));
    }
    sendSignal(current.pid(), signal);
  }

  private Path getLogFile() {
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + ".log");
  }

  private Process spawnProcess(String defaultListenAddress) throws IOException {
    List<Object> arguments = new ArrayList<>(List.of("serve", "--data", dataDirectory));
    if (!options.contains("--no-discovery")) {
      arguments.add("--no-discovery");
    }
    if (!options.contains("--listen")) {
      arguments.addAll(List.of("--listen", defaultListenAddress));
    }
    if (!options.contains("--http")) {
      arguments.addAll(List.of("--http", ANY_LOOPBACK_PORT));
    }
    arguments.addAll(options);
    Files.createDirectories(getLogFile().getParent());
    return launcher
        .createProcessBuilder(arguments)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
        .start();
  }
}
