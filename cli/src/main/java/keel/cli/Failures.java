package keel.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.InvalidOperationException;
import keel.core.MalformedDataException;
import keel.peer.http.HttpException;
import keel.peer.link.InvalidInvitationException;
import keel.storage.StorageException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns exceptions into one message on standard error and an exit status. */
final class Failures {
  private static final String DEBUG_VARIABLE = "KEEL_DEBUG";

  /**
   * An invitation or administrator key, perhaps wrapped, which a user may pass where a file name is
   * expected. Unlike most names, its 72 or more random base64 digits have five capital letters.
   */
  private static final Pattern SECRET_PATTERN =
      Pattern.compile(
          "(k~e~e~l~(?:-~a~d~m~i~n~)?[0-9]+~\\.)".replace("~", "[>\\h\\v]*")
              + "(?:[-_>a-z0-9\\h\\v]*[A-Z]){5}[->\\w\\h\\v]*");

  private Failures() {}

  static int reportUsageError(ParameterException error, String[] arguments) {
    String command = error.getCommandLine().getCommandSpec().qualifiedName();
    if (hasDividedSecret(arguments)) {
      // The message may quote any part of the secret.
      System.err.println(
          command
              + ": an invitation or key is divided into several arguments; put it in double quotes, or pass its file");
    } else {
      System.err.println(command + ": " + redactSecrets(String.valueOf(error.getMessage())));
      UnmatchedArgumentException.printSuggestions(error, System.err);
    }
    System.err.println("Run `" + command + " --help` for the usage.");
    return ExitCode.USAGE;
  }

  static int reportFailure(Throwable error) {
    System.err.println("keel: " + redactSecrets(describeFailure(error)));
    if (System.getenv(DEBUG_VARIABLE) != null) {
      StringWriter trace = new StringWriter();
      error.printStackTrace(new PrintWriter(trace));
      System.err.print(redactSecrets(trace.toString()));
    }
    return ExitCode.SOFTWARE;
  }

  static String describeFailure(Throwable error) {
    Throwable cause = error.getCause();
    return switch (error) {
      case UncheckedIOException _, CompletionException _, ExecutionException _ when cause != null ->
          describeFailure(cause);
      // The message of a FileSystemException without a reason is only the file name.
      case FileSystemException e when e.getReason() == null -> e.getFile() + ": " + getReason(e);
      case IOException _,
          StorageException _,
          HttpException _,
          InvalidInvitationException _,
          InvalidOperationException _,
          MalformedDataException _,
          ArchiveUnavailableException _
          when error.getMessage() != null ->
          error.getMessage();
      default -> "internal error: " + error + " (" + DEBUG_VARIABLE + "=1 prints the stack trace)";
    };
  }

  /** Returns whether a secret continues past its argument, other than with the next long option. */
  private static boolean hasDividedSecret(String[] arguments) {
    String line =
        Stream.of(arguments)
            .map(argument -> argument.replaceAll("\\s", "").replaceFirst("^--[a-z-]+(=|$)", "="))
            .collect(Collectors.joining(" "));
    return SECRET_PATTERN
        .matcher(line)
        .results()
        .anyMatch(secret -> secret.group().strip().contains(" "));
  }

  private static String redactSecrets(String message) {
    return SECRET_PATTERN.matcher(message).replaceAll("$1[secret omitted]");
  }

  private static String getReason(FileSystemException error) {
    return switch (error) {
      case NoSuchFileException _ -> "no such file or directory";
      case AccessDeniedException _ -> "permission denied";
      case NotDirectoryException _ -> "not a directory";
      case FileAlreadyExistsException _ -> "a file of that name exists";
      default -> error.getClass().getSimpleName();
    };
  }
}
