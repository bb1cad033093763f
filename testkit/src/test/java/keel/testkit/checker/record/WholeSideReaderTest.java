package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import keel.testkit.workload.ExportedNode;
import org.junit.jupiter.api.Test;

class WholeSideReaderTest {
  @Test
  void onlyIncompleteSidesAreReplaced() throws IOException {
    String line =
        """
        {"id":"p","conflicts":[{"kind":"concurrent_text","values":["50 Nm","60 Nm dry"]}]}
        """;
    ExportedNode plain = ExportedNode.parseLine(line).withSides(List.of("5 Nm", "60 […]"));
    WholeSideReader reader = new WholeSideReader(new ByteArrayInputStream(line.getBytes(UTF_8)));

    assertThat(reader.completeSides(plain).sides()).containsExactly("5 Nm", "60 Nm dry");
  }
}
