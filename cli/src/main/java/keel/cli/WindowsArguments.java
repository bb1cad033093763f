package keel.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the arguments from the UTF-16 command line. {@code java.exe} converts them to the ANSI code
 * page, with {@code ?} for each other character. Tested against stubs only.
 */
@SuppressWarnings("restricted")
final class WindowsArguments {
  /** How Windows starts {@code keel.cmd} for another program, with a command that saves text. */
  private static final Pattern BATCH_COMMAND =
      Pattern.compile("(?i).* /c \"\"[^\"]*keel\\.cmd\" +(?:replace|release) (.*)\"");

  private WindowsArguments() {}

  /**
   * Returns whether the {@code cmd.exe} that was started as {@code shellCommand} has taken part of
   * a text argument for its own syntax. PowerShell quotes an argument only if it has a space.
   */
  static boolean hasAlteredText(String shellCommand) {
    Matcher command = BATCH_COMMAND.matcher(shellCommand);
    return command.matches() && command.group(1).replaceAll("\"[^\"]*\"", "").matches(".*[&<>^].*");
  }

  /** Returns {@code arguments} as they were typed; on other systems, unchanged. */
  static String[] restoreArguments(String[] arguments) {
    if (!System.getProperty("os.name", "").startsWith("Windows")) {
      return arguments;
    }
    SymbolLookup libraries =
        SymbolLookup.libraryLookup("kernel32.dll", Arena.global())
            .or(SymbolLookup.libraryLookup("shell32.dll", Arena.global()));
    return restoreArguments(
        arguments, libraries, Charset.forName(System.getProperty("sun.jnu.encoding")));
  }

  /**
   * Prefers {@code arguments} if they are intact, because the launcher has expanded their
   * wildcards.
   */
  static String[] restoreArguments(String[] arguments, SymbolLookup libraries, Charset codePage) {
    List<String> typed =
        readCommandLine(libraries).stream()
            .dropWhile(word -> !word.equals("-jar"))
            .skip(2)
            .toList();
    return typed.stream().allMatch(codePage.newEncoder()::canEncode)
        ? arguments
        : typed.toArray(String[]::new);
  }

  private static List<String> readCommandLine(SymbolLookup libraries) {
    Linker linker = Linker.nativeLinker();
    MethodHandle getCommandLine =
        linker.downcallHandle(
            libraries.findOrThrow("GetCommandLineW"), FunctionDescriptor.of(ADDRESS));
    MethodHandle splitCommandLine =
        linker.downcallHandle(
            libraries.findOrThrow("CommandLineToArgvW"),
            FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment count = arena.allocate(JAVA_INT);
      MemorySegment line = (MemorySegment) getCommandLine.invokeExact();
      MemorySegment pointers =
          ((MemorySegment) splitCommandLine.invokeExact(line, count))
              .reinterpret(Integer.MAX_VALUE);
      List<String> words = new ArrayList<>();
      for (int index = 0; index < count.get(JAVA_INT, 0); index++) {
        MemorySegment word = pointers.getAtIndex(ADDRESS, index).reinterpret(Integer.MAX_VALUE);
        words.add(word.getString(0, StandardCharsets.UTF_16LE));
      }
      return words;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot read the command line", e);
    }
  }
}
