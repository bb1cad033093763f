package keel.cli;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code keel} processes that this one has started. They run the same JVM, options and build as
 * this process, even if the checkout has changed since. Thread-safe.
 */
final class ChildProcesses implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

  private final List<Process> processes = new ArrayList<>();
  private volatile boolean isClosed;

  /** Returns a builder for {@code keel ARGUMENTS}, to pass to {@link #startProcess}. */
  static ProcessBuilder createBuilder(List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command);
    // The input arguments already hold the options of these variables.
    builder.environment().remove("JAVA_TOOL_OPTIONS");
    builder.environment().remove("JDK_JAVA_OPTIONS");
    return builder;
  }

  synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (isClosed) {
      throw new IOException("the cluster is stopping");
    }
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Sends SIGTERM to every process, and SIGKILL to those that outlast the timeout. Idempotent. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processes.forEach(Process::destroy);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (Process process : processes) {
      try {
        process.waitFor(Duration.ofNanos(deadlineNanos - System.nanoTime()));
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
      // After the exit, onExit would wait for any later process that has the same id.
      if (process.isAlive()) {
        process.destroyForcibly().onExit().join();
      }
    }
  }
}
