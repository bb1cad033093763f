package keel.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import keel.peer.DeviceRenewal;
import keel.peer.Endpoint;
import keel.peer.JoinPage;
import keel.peer.NoManualException;
import keel.peer.Peer;
import keel.peer.PeerOptions;
import keel.peer.RepairNeededException;
import keel.peer.link.Invitation;
import keel.storage.StorageException;
import keel.storage.disk.LockHolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Run one peer in the foreground.",
      "Once the manual can be read and edited, the peer writes its addresses, API token and editor"
          + " URL to DIR/endpoint.json. Port 0 picks a free port.",
      "Without a manual or an invitation, it waits for one to be pasted on the page that DIR/join.html opens."
    },
    footer =
        "%nExamples:%n  keel serve --data ~/keel%n"
            + "  keel serve --data ~/keel --join-file invitation.txt")
final class ServeCommand implements Callable<Integer> {
  static final String SUPERVISED_OPTION = "--exit-on-stdin-close";
  static final String DETACHED_OPTION = "--new-session";

  private static final String TOKEN_PATTERN = "[A-Za-z0-9_-]{32,255}";
  private static final int MAX_REPAIR_COUNT = 10;
  private static final Duration LOCK_RETRY_INTERVAL = Duration.ofMillis(200);

  @Mixin DataOption data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address for peer links. Default: all interfaces, on the port of the previous run,"
              + " else 7700, else a free port.")
  @Nullable InetSocketAddress listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that other peers connect to, if it differs from --listen.")
  @Nullable InetSocketAddress advertiseAddress;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description =
          "The address of the editor and the HTTP API. Default: 127.0.0.1, on the port of the"
              + " previous run, else 7701, else a free port.")
  @Nullable InetSocketAddress httpAddress;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      defaultValue = "${env:KEEL_TOKEN_FILE}",
      description =
          "Take the HTTP token from FILE, so that a client keeps it when DIR is replaced. Default:"
              + " the file in KEEL_TOKEN_FILE, else a random token that is stored in DIR.")
  @Nullable Path tokenFile;

  @Mixin JoinOptions join;

  @Option(names = "--no-discovery", description = "Do not look for peers by multicast.")
  boolean isDiscoveryDisabled;

  /** The supervisor holds the other end of the pipe, which closes however the supervisor ends. */
  @Option(names = SUPERVISED_OPTION, hidden = true)
  boolean isSupervised;

  @Option(names = DETACHED_OPTION, hidden = true)
  boolean isDetached;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LockHolder.markProcessAsPeer();
    if (isDetached) {
      ProcessSession.startNewSession();
    }
    System.setOut(NonBlockingOutput.wrapStream(System.out));
    System.setErr(NonBlockingOutput.wrapStream(System.err));
    if (isSupervised) {
      Thread.ofPlatform().name("keel-stdin").daemon().start(ServeCommand::exitOnStdinClose);
    }
    OldGenerationCollector.startThread();
    Invitation invitation = join.readInvitation();
    PeerOptions options =
        new PeerOptions(
            data.directory,
            listenAddress,
            advertiseAddress,
            httpAddress,
            invitation == null ? null : invitation.encode(),
            List.copyOf(join.peerAddresses),
            !isDiscoveryDisabled,
            tokenFile == null ? null : readToken(tokenFile));
    boolean isOnline = true;
    for (int repairCount = 0; ; repairCount++) {
      try {
        runPeer(repairCount == 0 ? startPeer(options, true) : restartPeer(options, isOnline));
        return ExitCode.OK;
      } catch (RepairNeededException e) {
        if (repairCount == MAX_REPAIR_COUNT) {
          throw new IOException(
              e.getMessage() + "; damage keeps recurring, so replace the disk", e);
        }
        isOnline = e.isOnline();
        System.err.println("keel: " + e.getMessage() + "; restarting to repair it");
      }
    }
  }

  private void runPeer(Peer peer) throws IOException, InterruptedException {
    try (peer) {
      Runtime.getRuntime().addShutdownHook(new Thread(peer::close, "keel-shutdown"));

      printEndpoint(peer.getEndpoint());
      peer.awaitTermination();
    }
  }

  /**
   * A command such as {@code keel import} may have locked the directory since the peer released it.
   * Waits for that, but not for another peer.
   */
  private static Peer restartPeer(PeerOptions options, boolean isOnline)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return startPeer(options, isOnline);
      } catch (IOException e) {
        boolean isLocked =
            e.getCause() instanceof StorageException cause
                && cause.getCode() == StorageException.Code.LOCKED;
        LockHolder holder = isLocked ? LockHolder.findHolder(options.dataDirectory()) : null;
        if (!isLocked || (holder != null && holder.isPeer())) {
          throw e;
        }
      }
      Thread.sleep(LOCK_RETRY_INTERVAL);
    }
  }

  /** Without a manual or an invitation, asks for the invitation on a page. */
  private static Peer startPeer(PeerOptions options, boolean isOnline)
      throws IOException, InterruptedException {
    try {
      DeviceRenewal.renewIdIfKeyIsMissing(options.dataDirectory());
      return Peer.start(options, isOnline);
    } catch (NoManualException e) {
      try (JoinPage page = new JoinPage(options)) {
        System.err.println("keel: " + e.getMessage());
        System.out.println(
            "To paste an invitation, open "
                + (isTerminal() ? page.getUrl() : page.getLinkFile().toString()));
        return page.startPeer();
      }
    }
  }

  private static String readToken(Path file) throws IOException {
    if (file.toString().matches(TOKEN_PATTERN) && !Files.exists(file)) {
      // The message omits the name, which is probably the token.
      throw new IOException(
          "--token-file names no file; expected a file name, not the token itself");
    }
    String token = JoinOptions.readSecretFile(file).replace("\uFEFF", "").strip();
    if (!token.matches(TOKEN_PATTERN)) {
      throw new IOException(
          file
              + " holds no valid token: expected 32 to 255 letters, digits, '-' or '_', such as the"
              + " output of: openssl rand -hex 24");
    }
    return token;
  }

  private void printEndpoint(Endpoint endpoint) {
    System.out.println("Peer links on " + endpoint.listen() + ", HTTP on " + endpoint.http());
    // The editor URL grants access, so it goes to a terminal but never to a log.
    System.out.println(
        isTerminal()
            ? "Editor: " + endpoint.editorUrl()
            : "The editor URL is in " + data.directory.resolve(Endpoint.FILE_NAME));
  }

  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again when there is no terminal.
  private static boolean isTerminal() {
    return System.console() != null && System.console().isTerminal();
  }

  private static void exitOnStdinClose() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("keel: cannot read standard input: " + e.getMessage());
    }
    System.exit(ExitCode.OK);
  }
}
