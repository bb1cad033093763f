package keel.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeletedMappingsTest {
  @Test
  void collectsOnceForEachAllowanceOfDeletedBytes() {
    List<ByteBuffer> buffers = new ArrayList<>();
    List<Integer> countsAtCollection = new ArrayList<>();
    DeletedMappings mappings =
        new DeletedMappings(250, () -> countsAtCollection.add(buffers.size()));
    for (int index = 0; index < 7; index++) {
      buffers.add(ByteBuffer.allocate(100));
      mappings.recordMapping("table-" + index, buffers.getLast());
      mappings.recordDeletion("log-" + index);
      mappings.recordDeletion("table-" + index);
    }
    assertThat(countsAtCollection).containsExactly(3, 6);
    assertThat(buffers).hasSize(7);
  }
}
