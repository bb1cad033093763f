package keel.cli;

import java.io.IOException;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel approvals}: shows, requests and signs approvals. It prints JSON. */
@Command(
    name = "approvals",
    description = "Request, review and approve sections, through the running peer.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nExample:%n  keel approvals show --data ~/keel SECTION%n  keel approvals approve --data ~/keel --hash HASH SECTION")
final class ApprovalsCommand {
  private static final String HASH = "The \"hash\" that `keel approvals show` printed.";
  private static final String CURSOR = "Continue after the page whose \"next\" this is.";
  private static final String REASON = "The reason, which is signed too.";

  /** Names a section, with or without its subsections. */
  static final class SectionOptions {
    @Mixin DataOption data;

    @Option(names = "--subsections", description = "Include all its subsections.")
    boolean includesSubsections;

    @Parameters(paramLabel = "SECTION", description = "Its id, or root.")
    String id = "";

    void postDecision(String verdict, PassphraseOption option, String hash, @Nullable String reason)
        throws IOException {
      String passphrase = option.readPassphrase(false);
      postJson(
          data,
          formatPath(id, "decisions"),
          json -> {
            json.writeStringField("verdict", verdict);
            json.writeStringField("hash", hash);
            json.writeStringField("reason", reason == null ? "" : reason);
            json.writeBooleanField("subsections", includesSubsections);
            json.writeStringField("passphrase", passphrase);
          });
    }
  }

  @Command(name = "queue", description = "List the open requests, the oldest first.")
  void listRequests(
      @Mixin DataOption data,
      @Option(names = "--mine", description = "Only those that you may approve.") boolean isOwnOnly,
      @Option(names = "--cursor", paramLabel = "NEXT", description = CURSOR)
          @Nullable String cursor)
      throws IOException {
    PeerQuery.queryRunningPeer(
        data.directory,
        "/approval-requests?mine=" + isOwnOnly + PeerQuery.formatParameter("cursor", cursor),
        RecoveryCommands::printJson);
  }

  @Command(
      name = "show",
      description = "Print the status, the changes since approval, and the hash.")
  void showSection(
      @Mixin SectionOptions section,
      @Option(names = "--cursor", paramLabel = "NEXT", description = CURSOR)
          @Nullable String cursor)
      throws IOException {
    PeerQuery.queryRunningPeer(
        section.data.directory,
        formatPath(section.id, "approval?subsections=" + section.includesSubsections)
            + PeerQuery.formatParameter("cursor", cursor),
        RecoveryCommands::printJson);
  }

  @Command(name = "request", description = "Put a section into its approvers' queues.")
  void requestApproval(
      @Mixin DataOption data,
      @Option(
              names = "--note",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "A note for them.")
          String note,
      @Parameters(paramLabel = "SECTION", description = "Its id, or root.") String section)
      throws IOException {
    postJson(
        data,
        formatPath(section, "approval-requests"),
        json -> json.writeStringField("text", note));
  }

  @Command(
      name = "approve",
      description = "Sign an approval, unless the content has another hash now.")
  void approveSection(
      @Mixin SectionOptions section,
      @Mixin PassphraseOption passphrase,
      @Option(names = "--hash", required = true, paramLabel = "HASH", description = HASH)
          String hash,
      @Option(names = "--reason", paramLabel = "TEXT", description = REASON)
          @Nullable String reason)
      throws IOException {
    section.postDecision("approved", passphrase, hash, reason);
  }

  @Command(name = "reject", description = "Sign a rejection, which answers the open requests.")
  void rejectSection(
      @Mixin SectionOptions section,
      @Mixin PassphraseOption passphrase,
      @Option(names = "--hash", required = true, paramLabel = "HASH", description = HASH)
          String hash,
      @Option(names = "--reason", required = true, paramLabel = "TEXT", description = REASON)
          String reason)
      throws IOException {
    section.postDecision("rejected", passphrase, hash, reason);
  }

  @Command(name = "withdraw", description = "End the approval of a section.")
  void withdrawApproval(
      @Mixin SectionOptions section,
      @Mixin PassphraseOption passphrase,
      @Option(names = "--reason", required = true, paramLabel = "TEXT", description = REASON)
          String reason)
      throws IOException {
    section.postDecision("withdrawn", passphrase, "", reason);
  }

  private static String formatPath(String section, String resource) {
    return "/nodes/" + PeerQuery.encodeValue(section) + "/" + resource;
  }

  private static void postJson(DataOption data, String path, JsonFields fields) throws IOException {
    PeerQuery.postRequest(
        data.directory, path, JsonFields.encodeObject(fields), RecoveryCommands::printJson);
  }
}
