package keel.storage.composition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.EmptyNodeStore;
import keel.core.MalformedDataException;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;

class CompositionCodecTest {
  @Test
  void everyFlippedBitAndEveryTruncationIsRefused() {
    Operation insert =
        new Operation.Insert(null, Position.LAST, NodeContent.of("para", "Pump", "Torque 120 Nm"));
    Document document = Document.open(EmptyNodeStore.INSTANCE, 0, new SplittableRandom(1));
    EncodedComposition composition =
        Composer.composeEdits(List.of(document.prepareEdit("Ana", List.of(insert), 1).getEdit()));
    byte[] bytes = CompositionCodec.compress(composition).bytes();
    assertThat(CompositionCodec.decompress(bytes).getColumns())
        .containsExactlyElementsOf(composition.getColumns());

    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      byte[] flipped = bytes.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, bit / Byte.SIZE))) {
        assertThatThrownBy(() -> CompositionCodec.decompress(damaged))
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }
}
