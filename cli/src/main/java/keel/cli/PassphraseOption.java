package keel.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The source of a person's passphrase. */
final class PassphraseOption {
  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description = "Read the passphrase from the first line of FILE, not from the terminal.")
  @Nullable Path file;

  /** On a terminal, a new passphrase must be typed twice. */
  String readPassphrase(boolean isNew) throws IOException {
    if (file != null) {
      return JoinOptions.readSecretFile(file).replace("\uFEFF", "").lines().findFirst().orElse("");
    }
    String passphrase = readFromTerminal(isNew ? "New passphrase: " : "Passphrase: ");
    if (isNew && !passphrase.equals(readFromTerminal("Repeat it: "))) {
      throw new IOException("the two passphrases differ");
    }
    return passphrase;
  }

  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null without a terminal.
  private static String readFromTerminal(String prompt) throws IOException {
    Console console = System.console();
    char[] typed = console == null ? null : console.readPassword("%s", prompt);
    if (typed == null) {
      throw new IOException(
          "cannot ask for the passphrase while input or output is redirected; use --passphrase-file");
    }
    return new String(typed);
  }
}
