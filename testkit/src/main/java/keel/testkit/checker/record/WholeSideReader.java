package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import keel.testkit.workload.ExportedNode;

/**
 * Reads an export with {@code wholeSides=true} in lockstep with the plain export of its version.
 */
final class WholeSideReader {
  private static final String UNKNOWN_TEXT = "[…]";

  private final BufferedReader lines;

  WholeSideReader(InputStream export) {
    lines = new BufferedReader(new InputStreamReader(export, UTF_8));
  }

  /** Replaces only the incomplete sides of {@code plain}, the next node of the plain export. */
  ExportedNode completeSides(ExportedNode plain) {
    ExportedNode whole = readNode(plain.id());
    List<String> sides = plain.sides();
    if (!whole.withSides(sides).equals(plain) || whole.sides().size() != sides.size()) {
      throw new IllegalStateException("wholeSides=true gives " + whole + ", expected " + plain);
    }
    return plain.withSides(
        IntStream.range(0, sides.size())
            .mapToObj(
                index ->
                    (sides.get(index).contains(UNKNOWN_TEXT) ? whole : plain).sides().get(index))
            .toList());
  }

  void checkEnd() throws IOException {
    String line = lines.readLine();
    if (line != null) {
      throw new IllegalStateException("wholeSides=true gives the additional line " + line);
    }
  }

  private ExportedNode readNode(String expectedId) {
    try {
      String line = lines.readLine();
      if (line == null) {
        throw new IOException("the export with wholeSides=true ends before node " + expectedId);
      }
      return ExportedNode.parseLine(line);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
