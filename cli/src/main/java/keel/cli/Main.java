package keel.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import keel.replication.PeerAddress;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point of {@code keel}. To add a command, add its class to {@link #COMMANDS}. */
@Command(
    name = "keel",
    description = "A peer-to-peer editor for large structured manuals.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Main.VersionProvider.class,
    footer = "%nStart with `keel demo`. `keel COMMAND --help` describes a command.")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          InitCommand.class,
          ServeCommand.class,
          LaptopCommands.Install.class,
          LaptopCommands.Uninstall.class,
          LaptopCommands.Start.class,
          LaptopCommands.Stop.class,
          LaptopCommands.Open.class,
          InviteCommand.class,
          DeviceCommands.Devices.class,
          DeviceCommands.Revoke.class,
          PeopleCommand.class,
          SignInCommands.Enrol.class,
          SignInCommands.SignIn.class,
          SignInCommands.SignOut.class,
          StatusCommand.class,
          HoldersCommand.class,
          ExchangeCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          CheckCommands.Check.class,
          ReleaseCommands.Issue.class,
          ReleaseCommands.Withdraw.class,
          ReleaseCommands.Listing.class,
          ReleaseCommands.Compare.class,
          ExportPicturesCommand.class,
          RecoveryCommands.Memory.class,
          RecoveryCommands.Undelete.class,
          RecoveryCommands.History.class,
          RecoveryCommands.Revert.class,
          ReviewCommands.Changes.class,
          ReviewCommands.Conflicts.class,
          ReviewCommands.Edits.class,
          ReviewCommands.Undo.class,
          ReviewCommands.Replace.class,
          CommentsCommand.class,
          ApprovalsCommand.class,
          CheckCommands.Audit.class,
          VerifyCommand.class,
          RejoinCommand.class,
          SalvageCommand.class,
          BackupCommands.Backup.class,
          BackupCommands.Restore.class,
          ClusterCommand.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      order = Integer.MAX_VALUE,
      description = "Print this help and exit.")
  boolean isHelpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Print the version and exit.")
  boolean isVersionRequested;

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"keel " + version + " (Java " + Runtime.version() + ")"};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    if (WindowsArguments.hasAlteredText(System.getenv().getOrDefault("KEEL_SHELL_COMMAND", ""))) {
      System.err.println(
          "keel: an argument has an unquoted ^, &, < or >, which cmd.exe removes; nothing was changed."
              + " Run the command in cmd.exe, with that argument in double quotes.");
      System.exit(ExitCode.USAGE);
    }
    System.exit(executeCommand(WindowsArguments.restoreArguments(arguments)));
  }

  /** Runs one command and returns its exit status. */
  static int executeCommand(String... arguments) {
    CommandLine commandLine = createCommandLine(arguments);
    if (arguments.length == 0) {
      commandLine.usage(System.err);
      return ExitCode.USAGE;
    }
    return commandLine.execute(arguments);
  }

  /** Parses a command without running it. */
  static CommandLine.ParseResult parseCommand(List<String> arguments) {
    String[] words = arguments.toArray(String[]::new);
    return createCommandLine(words).parseArgs(words);
  }

  private static CommandLine createCommandLine(String[] arguments) {
    CommandLine commandLine = new CommandLine(new Main());
    for (Class<?> command : selectCommands(arguments)) {
      commandLine.addSubcommand(command);
    }
    commandLine.getSubcommands().values().forEach(Main::formatHelp);
    return commandLine
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(String.class, Main::requireDecoded)
        .registerConverter(Path.class, Main::parsePath)
        .registerConverter(InetSocketAddress.class, Main::parseAddress)
        .setParameterExceptionHandler(Failures::reportUsageError)
        .setExecutionExceptionHandler((error, _, _) -> Failures.reportFailure(error));
  }

  /** Returns only the command that is named, if any: modelling each one costs start-up time. */
  private static List<Class<?>> selectCommands(String[] arguments) {
    for (Class<?> command : COMMANDS) {
      if (arguments.length > 0
          && command.getAnnotation(Command.class).name().equals(arguments[0])) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }

  private static String requireDecoded(String text) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw new TypeConversionException(
          "the text has bytes that are not valid %s, the encoding of the locale; set LC_ALL to a locale with the terminal's encoding"
              .formatted(System.getProperty("native.encoding")));
    }
    return text;
  }

  /** An empty path, usually an unset shell variable, would name the working directory. */
  private static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new TypeConversionException("the path is empty; use . for the working directory");
    }
    return Path.of(text);
  }

  private static InetSocketAddress parseAddress(String text) {
    try {
      PeerAddress address = PeerAddress.parse(text);
      return InetSocketAddress.createUnresolved(address.host(), address.port());
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static void formatHelp(CommandLine command) {
    command.setUsageHelpLongOptionsMaxWidth(26);
    command.getCommandSpec().usageMessage().sortOptions(false).sortSynopsis(false);
  }
}
