package keel.testkit.network;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A TUN interface of 64-bit Linux, which exchanges IP packets with the kernel. Single-threaded. */
final class TunDevice implements AutoCloseable {
  private static final int O_RDWR_NONBLOCK_CLOEXEC = 0x2 | 0x800 | 0x80000;
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int IFREQ_BYTES = 40;
  private static final int IFREQ_FLAGS_OFFSET = 16;
  private static final short POLLIN = 1;

  private static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle IOCTL =
      linkFunction(
          "ioctl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle POLL =
      linkFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle READ =
      linkFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle WRITE =
      linkFunction("write", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  @FunctionalInterface
  private interface NativeCall {
    long invoke() throws Throwable;
  }

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment buffer = arena.allocate(1 << 16);
  private final MemorySegment pollRequest = arena.allocate(8, 4);
  private final int descriptor;

  /** Creates the interface {@code name}, which exists until {@link #close}. */
  TunDevice(String name) throws IOException {
    MemorySegment path = arena.allocateFrom("/dev/net/tun");
    descriptor = (int) runCall(() -> (int) OPEN.invokeExact(path, O_RDWR_NONBLOCK_CLOEXEC));
    MemorySegment request = arena.allocate(IFREQ_BYTES, 8);
    request.setString(0, name);
    request.set(JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_NO_PI);
    if (runCall(() -> (int) IOCTL.invokeExact(descriptor, TUNSETIFF, request)) < 0) {
      close();
      throw new IOException("cannot create the interface " + name + " with /dev/net/tun");
    }
    pollRequest.set(JAVA_INT, 0, descriptor);
    pollRequest.set(JAVA_SHORT, 4, POLLIN);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }

  private static long runCall(NativeCall call) {
    try {
      return call.invoke();
    } catch (Throwable e) {
      throw new IllegalStateException("a native call failed", e);
    }
  }

  /** Returns the next packet that the kernel sent, or null if none comes in time. */
  byte @Nullable [] readPacket(int timeoutMillis) {
    runCall(() -> (int) POLL.invokeExact(pollRequest, 1L, timeoutMillis));
    long byteCount = runCall(() -> (long) READ.invokeExact(descriptor, buffer, buffer.byteSize()));
    return byteCount > 0 ? buffer.asSlice(0, byteCount).toArray(JAVA_BYTE) : null;
  }

  /** Passes {@code packet} to the kernel as received on this interface. */
  void writePacket(byte[] packet) throws IOException {
    buffer.copyFrom(MemorySegment.ofArray(packet));
    if (runCall(() -> (long) WRITE.invokeExact(descriptor, buffer, (long) packet.length)) < 0) {
      throw new IOException("the TUN interface refused a packet of " + packet.length + " bytes");
    }
  }

  @Override
  public void close() {
    runCall(() -> (int) CLOSE.invokeExact(descriptor));
  }
}
