package keel.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls stubs in place of kernel32 and shell32. */
@SuppressWarnings("restricted")
class WindowsArgumentsTest {
  private static final Arena ARENA = Arena.global();

  @Test
  void restoresCharactersOutsideTheCodePage() throws Exception {
    assertThat(restoreArguments("replace -jar ≤5Ω", "replace", "-jar", "?5?"))
        .containsExactly("replace", "-jar", "≤5Ω");
  }

  @Test
  void keepsExpandedWildcardsIfNoCharacterWasLost() throws Exception {
    assertThat(restoreArguments("import ü*.xml", "import", "ü1.xml", "ü2.xml"))
        .containsExactly("import", "ü1.xml", "ü2.xml");
  }

  @ParameterizedTest
  @CsvSource({
    "replace 1000 10^3, true",
    "release R&D, true",
    "replace \"a b\" x>5, true",
    "replace 5 \"< 6\", false",
    "export --format html > manual.html, false"
  })
  void detectsTextThatTheCommandInterpreterAlters(String arguments, boolean expected) {
    String shell = "C:\\WINDOWS\\system32\\cmd.exe";
    assertThat(
            WindowsArguments.hasAlteredText(
                shell + " /c \"\"C:\\R&D\\bin\\keel.cmd\" " + arguments + '"'))
        .isEqualTo(expected);
    assertThat(WindowsArguments.hasAlteredText(shell)).isFalse();
  }

  static MemorySegment splitCommandLine(MemorySegment line, MemorySegment count) {
    String[] words = line.reinterpret(1024).getString(0, StandardCharsets.UTF_16LE).split(" ", -1);
    count.reinterpret(Integer.BYTES).set(JAVA_INT, 0, words.length);
    MemorySegment pointers = ARENA.allocate(ADDRESS, words.length);
    for (int index = 0; index < words.length; index++) {
      pointers.setAtIndex(
          ADDRESS, index, ARENA.allocateFrom(words[index], StandardCharsets.UTF_16LE));
    }
    return pointers;
  }

  private static String[] restoreArguments(String typed, String... received) throws Exception {
    MemorySegment line =
        ARENA.allocateFrom(
            "java.exe @jvm.options -jar keel-cli.jar " + typed, StandardCharsets.UTF_16LE);
    FunctionDescriptor splitType = FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS);
    MethodHandle split =
        MethodHandles.lookup()
            .findStatic(WindowsArgumentsTest.class, "splitCommandLine", splitType.toMethodType());
    Linker linker = Linker.nativeLinker();
    Map<String, MemorySegment> stubs =
        Map.of(
            "GetCommandLineW",
            linker.upcallStub(
                MethodHandles.constant(MemorySegment.class, line),
                FunctionDescriptor.of(ADDRESS),
                ARENA),
            "CommandLineToArgvW",
            linker.upcallStub(split, splitType, ARENA));
    return WindowsArguments.restoreArguments(
        received, name -> Optional.ofNullable(stubs.get(name)), Charset.forName("windows-1252"));
  }
}
