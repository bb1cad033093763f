package keel.cli;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** The POSIX session of this process, for which the JDK has no API. */
final class ProcessSession {
  private ProcessSession() {}

  /**
   * Leaves the caller's session and process group, so that no signal of its terminal arrives. Does
   * nothing on Windows, or in a process that already leads its group.
   */
  @SuppressWarnings("restricted")
  static void startNewSession() {
    Linker linker = Linker.nativeLinker();
    MemorySegment function = linker.defaultLookup().find("setsid").orElse(null);
    if (function != null) {
      try {
        var _ =
            (int)
                linker
                    .downcallHandle(function, FunctionDescriptor.of(ValueLayout.JAVA_INT))
                    .invokeExact();
      } catch (Throwable e) {
        throw new IllegalStateException("cannot call setsid", e);
      }
    }
  }
}
