package keel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.StringJoiner;
import java.util.UUID;
import keel.peer.access.AdminKey;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keel people}: lists people, and signs grants, codes and cancellations. */
@Command(
    name = "people",
    description = "List and manage people and their roles.",
    synopsisSubcommandLabel = "COMMAND",
    footer =
        "%nExample:%n  keel people add --data ~/keel --admin-key admin.key --roles author,publisher \"Ada Berg\" > ada.code")
final class PeopleCommand {
  private static final String ROLES = "reader, author, approver or publisher, separated by commas";
  private static final String SCOPE =
      "The ids of the subtrees that an approver may approve, separated by commas; or all.";

  /** The peer, and who signs: an administrator key, or else the publisher of KEEL_TOKEN. */
  static final class SignerOptions {
    @Mixin DataOption data;
    @Mixin PassphraseOption passphrase;

    @Option(
        names = "--admin-key",
        paramLabel = "FILE",
        description = "Sign with this administrator key, not as the publisher of KEEL_TOKEN.")
    @Nullable Path keyFile;

    String findPersonPath(String reference) throws IOException {
      return "/people/" + new PeopleClient(data.directory).findPersonId(reference);
    }

    JsonValues postSigned(String path, JsonFields fields) throws IOException {
      String secret =
          keyFile == null
              ? passphrase.readPassphrase(false)
              : AdminKey.parse(JoinOptions.readSecretFile(keyFile)).encode();
      JsonValues reply =
          new PeopleClient(data.directory)
              .postRequest(
                  path,
                  json -> {
                    json.writeStringField(keyFile == null ? "passphrase" : "adminKey", secret);
                    fields.writeFields(json);
                  });
      if (reply.hasValue("/warning")) {
        throw new IOException(reply.getText("/warning"));
      }
      return reply;
    }
  }

  @Command(name = "list", description = "List the people, with their roles, codes and keys.")
  void listPeople(@Mixin DataOption data) throws IOException {
    JsonValues reply = new PeopleClient(data.directory).listPeople();
    StandardOutput output = new StandardOutput();
    for (String person : reply.listElements("/items", "id")) {
      StringJoiner roles = new StringJoiner(", ").setEmptyValue("no role");
      for (int index = 0; reply.hasValue(person + "/roles/" + index); index++) {
        roles.add(reply.getText(person + "/roles/" + index));
      }
      for (int index = 0; reply.hasValue(person + "/scope/" + index); index++) {
        roles.add("approves in " + reply.getText(person + "/scope/" + index));
      }
      output.writeLine(
          "%s  %s: %s%s%s"
              .formatted(
                  reply.getText(person + "/id"),
                  reply.getText(person + "/name"),
                  roles,
                  reply.isTrue(person + "/hasConcurrentGrants")
                      ? " (common to concurrent grants)"
                      : "",
                  reply.isTrue(person + "/hasDisputedGrant")
                      ? " (disputed: changed by a signer who was demoted or cancelled meanwhile)"
                      : ""));
      printCredentials(output, reply, person + "/credentials");
    }
    if (reply.hasValue("/spareKeys/0/id")) {
      output.writeLine("Spare administrator keys");
      printCredentials(output, reply, "/spareKeys");
    }
  }

  @Command(
      name = "add",
      description = {
        "Add a person, and print their secret enrolment code.",
        "From the first person on, every edit needs a sign-in. That is permanent."
      })
  void addPerson(
      @Mixin SignerOptions signer,
      @Option(names = "--roles", required = true, paramLabel = "ROLES", description = ROLES + ".")
          String roles,
      @Option(names = "--scope", paramLabel = "NODES", description = SCOPE) @Nullable String scope,
      @Parameters(paramLabel = "NAME", description = "The name that edits will show.") String name)
      throws IOException {
    new StandardOutput()
        .writeLine(signer.postSigned("/people", encodeGrant(name, roles, scope)).getText("/code"));
  }

  @Command(
      name = "change",
      description = {
        "Replace the roles or the name of a person.",
        "A promotion to publisher cancels their codes and keys, and prints a new code."
      })
  void replaceGrant(
      @Mixin SignerOptions signer,
      @Option(names = "--roles", paramLabel = "ROLES", description = ROLES + "; or none.")
          @Nullable String roles,
      @Option(names = "--scope", paramLabel = "NODES", description = SCOPE) @Nullable String scope,
      @Option(names = "--name", paramLabel = "NAME", description = "The new name.")
          @Nullable String name,
      @Parameters(paramLabel = "PERSON", description = "A name or id.") String person)
      throws IOException {
    if (name == null && roles == null && scope == null) {
      throw new IOException("expected --roles, --scope or --name");
    }
    JsonValues reply =
        signer.postSigned(
            signer.findPersonPath(person) + "/grants", encodeGrant(name, roles, scope));
    if (reply.hasValue("/code")) {
      new StandardOutput().writeLine(reply.getText("/code"));
    }
  }

  @Command(
      name = "new-code",
      description = "Print a new enrolment code, and cancel the person's earlier one.")
  void issueCode(
      @Mixin SignerOptions signer,
      @Parameters(paramLabel = "PERSON", description = "A name or id.") String person)
      throws IOException {
    new StandardOutput()
        .writeLine(
            signer.postSigned(signer.findPersonPath(person) + "/codes", _ -> {}).getText("/code"));
  }

  @Command(
      name = "cancel",
      description = "Cancel a code, a person's key or a spare administrator key.")
  void cancelCredential(
      @Mixin SignerOptions signer,
      @Parameters(paramLabel = "ID", description = "Its id in `keel people list`.")
          UUID credentialId)
      throws IOException {
    signer.postSigned("/credentials/" + credentialId + "/cancellation", _ -> {});
  }

  @Command(
      name = "spare-key",
      description =
          "Print a further administrator key, which manages people but revokes no device.")
  void issueSpareKey(@Mixin SignerOptions signer) throws IOException {
    new StandardOutput().writeLine(signer.postSigned("/admin-keys", _ -> {}).getText("/adminKey"));
  }

  private static JsonFields encodeGrant(
      @Nullable String name, @Nullable String roles, @Nullable String scope) {
    return json -> {
      if (scope != null) {
        String[] ids = scope.equals("all") ? new String[0] : scope.split("\\s*,\\s*", -1);
        json.writeFieldName("scope");
        json.writeArray(ids, 0, ids.length);
      }
      if (name != null) {
        json.writeStringField("name", name);
      }
      if (roles != null) {
        String[] names = roles.equals("none") ? new String[0] : roles.split("\\s*,\\s*", -1);
        json.writeFieldName("roles");
        json.writeArray(names, 0, names.length);
      }
    };
  }

  private static void printCredentials(StandardOutput output, JsonValues reply, String pointer)
      throws IOException {
    for (String each : reply.listElements(pointer, "id")) {
      String origin =
          reply.hasValue(each + "/device")
              ? "on %.8s %s"
                  .formatted(reply.getText(each + "/device"), reply.getText(each + "/deviceName"))
              : "by "
                  + (reply.hasValue(each + "/issuer")
                      ? reply.getText(each + "/issuer")
                      : "an administrator");
      output.writeLine(
          "  %s  %-4s  %-9s  %s  %s%s"
              .formatted(
                  reply.getText(each + "/id"),
                  reply.getText(each + "/kind"),
                  reply.getText(each + "/status"),
                  Instant.ofEpochSecond(reply.getNumber(each + "/timeMillis") / 1000),
                  origin,
                  reply.isTrue(each + "/hasDisputedCancellation")
                      ? " (disputed: cancelled by a signer who was demoted or cancelled meanwhile)"
                      : ""));
    }
  }
}
