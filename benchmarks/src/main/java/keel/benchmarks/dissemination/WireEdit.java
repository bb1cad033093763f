package keel.benchmarks.dissemination;

import java.nio.ByteBuffer;

/**
 * An edit of the socket prototype. On the wire an id is 6 bytes, and an edit is its id, a count of
 * dependencies, their ids and an opaque payload.
 *
 * @param dependencies the direct predecessors of other origins; empty if the links give the order
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never changed or compared.
record WireEdit(long id, long[] dependencies, byte[] payload) {
  static final int ID_BYTES = 6;

  static long createId(int origin, int counter) {
    return (long) counter << 16 | origin;
  }

  static int getOrigin(long id) {
    return (int) (id & 0xffff);
  }

  static int getCounter(long id) {
    return (int) (id >>> 16);
  }

  static long readId(ByteBuffer input) {
    return createId(input.getChar(), input.getInt());
  }

  static void writeId(ByteBuffer output, long id) {
    output.putChar((char) getOrigin(id)).putInt(getCounter(id));
  }

  /** Reads the part after the id, which ends at the index {@code end} of {@code input}. */
  static WireEdit readBody(long id, ByteBuffer input, int end) {
    long[] dependencies = new long[input.getChar()];
    for (int index = 0; index < dependencies.length; index++) {
      dependencies[index] = readId(input);
    }
    byte[] payload = new byte[end - input.position()];
    input.get(payload);
    return new WireEdit(id, dependencies, payload);
  }

  int getBodySize() {
    return Character.BYTES + dependencies.length * ID_BYTES + payload.length;
  }

  void writeBody(ByteBuffer output) {
    output.putChar((char) dependencies.length);
    for (long dependency : dependencies) {
      writeId(output, dependency);
    }
    output.put(payload);
  }
}
