package keel.cli.desktop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Has the Windows shell write a {@code .lnk} file, through COM. A script host would do the same,
 * but managed laptops often disable those. Run only under Wine; see journal/laptops.md.
 */
@SuppressWarnings("restricted")
final class ShellLinks {
  /** The first bytes of each GUID in memory; all three end with {@link #GUID_SUFFIX}. */
  private static final String CLSID_SHELL_LINK = "01140200";

  private static final String IID_SHELL_LINK_W = "F9140200";
  private static final String IID_PERSIST_FILE = "0B010000";
  private static final String GUID_SUFFIX = "00000000C000000000000046";

  private static final int COINIT_APARTMENTTHREADED = 2;
  private static final int CLSCTX_INPROC_SERVER = 1;
  private static final int SW_SHOWMINNOACTIVE = 7;

  /** The methods that are called, with their indexes in the virtual table of their interface. */
  private enum Method {
    QUERY_INTERFACE(0),
    RELEASE(2),
    SAVE(6),
    SET_ARGUMENTS(11),
    SET_SHOW_COMMAND(15),
    SET_PATH(20);

    final int index;

    Method(int index) {
      this.index = index;
    }
  }

  private ShellLinks() {}

  /** The link runs {@code program} in a minimized window. */
  static void writeLink(Path file, Path program, String arguments) throws IOException {
    SymbolLookup library = SymbolLookup.libraryLookup("ole32.dll", Arena.global());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ADDRESS);
      callFunction(
          "CoInitializeEx",
          library.findOrThrow("CoInitializeEx"),
          MemorySegment.NULL,
          COINIT_APARTMENTTHREADED);
      callFunction(
          "CoCreateInstance",
          library.findOrThrow("CoCreateInstance"),
          allocateGuid(arena, CLSID_SHELL_LINK),
          MemorySegment.NULL,
          CLSCTX_INPROC_SERVER,
          allocateGuid(arena, IID_SHELL_LINK_W),
          result);
      MemorySegment link = result.get(ADDRESS, 0);
      callMethod(link, Method.SET_PATH, allocateText(arena, program.toString()));
      callMethod(link, Method.SET_ARGUMENTS, allocateText(arena, arguments));
      callMethod(link, Method.SET_SHOW_COMMAND, SW_SHOWMINNOACTIVE);
      callMethod(link, Method.QUERY_INTERFACE, allocateGuid(arena, IID_PERSIST_FILE), result);
      MemorySegment persistence = result.get(ADDRESS, 0);
      callMethod(persistence, Method.SAVE, allocateText(arena, file.toString()), 1);
      callMethod(persistence, Method.RELEASE);
      callMethod(link, Method.RELEASE);
    }
  }

  private static void callMethod(MemorySegment object, Method method, Object... arguments)
      throws IOException {
    MemorySegment table = object.reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    MemorySegment function =
        table
            .reinterpret((method.index + 1) * ADDRESS.byteSize())
            .getAtIndex(ADDRESS, method.index);
    List<Object> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addFirst(object);
    callFunction(method.name(), function, allArguments.toArray());
  }

  /** Each argument is an {@code Integer} or a pointer. A negative HRESULT is a failure. */
  private static void callFunction(String name, MemorySegment function, Object... arguments)
      throws IOException {
    MemoryLayout[] layouts = new MemoryLayout[arguments.length];
    for (int index = 0; index < layouts.length; index++) {
      layouts[index] = arguments[index] instanceof Integer ? JAVA_INT : ADDRESS;
    }
    int status;
    try {
      status =
          (int)
              Linker.nativeLinker()
                  .downcallHandle(function, FunctionDescriptor.of(JAVA_INT, layouts))
                  .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
    if (status < 0) {
      throw new IOException(
          "cannot write the shortcut: %s returned 0x%08X".formatted(name, status));
    }
  }

  private static MemorySegment allocateGuid(Arena arena, String prefix) {
    return arena.allocateFrom(JAVA_BYTE, HexFormat.of().parseHex(prefix + GUID_SUFFIX));
  }

  private static MemorySegment allocateText(Arena arena, String text) {
    return arena.allocateFrom(text, StandardCharsets.UTF_16LE);
  }
}
