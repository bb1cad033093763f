package keel.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that obtain and end a person's token. */
final class SignInCommands {
  private SignInCommands() {}

  @Command(
      name = "enrol",
      description = {
        "Add your key on this computer, or reset your passphrase.",
        "Prints a token, as `keel sign-in` does."
      })
  static final class Enrol implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin PassphraseOption passphrase;

    @Parameters(paramLabel = "FILE", description = "The file with your enrolment code.")
    Path codeFile;

    @Override
    public Integer call() throws IOException {
      return printToken(
          data,
          "/enrolments",
          "code",
          JoinOptions.readSecretFile(codeFile),
          passphrase.readPassphrase(true));
    }
  }

  @Command(
      name = "sign-in",
      description = {
        "Print a token with which commands and scripts edit in your name.",
        "Put it in KEEL_TOKEN. It works on this peer until `keel sign-out`."
      })
  static final class SignIn implements Callable<Integer> {
    @Mixin DataOption data;
    @Mixin PassphraseOption passphrase;

    @Parameters(paramLabel = "PERSON", description = "Your name or id.")
    String person;

    @Override
    public Integer call() throws IOException {
      return printToken(
          data,
          "/sign-in",
          "person",
          new PeopleClient(data.directory).findPersonId(person),
          passphrase.readPassphrase(false));
    }
  }

  @Command(name = "sign-out", description = "End the sign-in whose token is in KEEL_TOKEN.")
  static final class SignOut implements Callable<Integer> {
    @Mixin DataOption data;

    @Override
    public Integer call() throws IOException {
      new PeopleClient(data.directory).postRequest("/sign-out", _ -> {});
      return ExitCode.OK;
    }
  }

  private static int printToken(
      DataOption data, String path, String fieldName, String value, String passphrase)
      throws IOException {
    JsonValues reply =
        new PeopleClient(data.directory)
            .postRequest(
                path,
                json -> {
                  json.writeStringField(fieldName, value);
                  json.writeStringField("passphrase", passphrase);
                });
    new StandardOutput().writeLine(reply.getText("/token"));
    return ExitCode.OK;
  }
}
