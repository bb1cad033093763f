package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;

/** Reads compositions of release 0.4.0; see testkit/fixtures/WriteFormatFourCompositions.java. */
class FormatFourCompositionsTest {
  @Test
  void mergedOrCombinedCompositionsGiveTheStateOfTheirEdits() {
    List<String> lines = linesOf(getClass().getResource("/format-4-compositions.tsv"));
    assertThat(lines).hasSize(12);
    for (int start = 0; start < lines.size(); start += 2) {
      Document expected = createDocument();
      Document merged = createDocument();
      Composer composer = new Composer();
      for (String line : lines.subList(start, start + 2)) {
        String[] fields = line.split("\t", -1);
        expected.integrate(parseArrays(fields[0]).stream().map(Edit::parse).toList());
        EncodedComposition composition = new EncodedComposition(parseArrays(fields[1]));
        merged.merge(composition);
        composer.addComposition(composition);
      }
      Document combined = createDocument();
      combined.merge(composer.encode());

      for (Document actual : List.of(merged, combined)) {
        assertThat(actual.getTreeHash()).isEqualTo(expected.getTreeHash());
        assertThat(Dumps.describeDocument(actual)).isEqualTo(Dumps.describeDocument(expected));
      }
    }
  }

  private static Document createDocument() {
    return Document.open(EmptyNodeStore.INSTANCE, 0, new SplittableRandom(1));
  }

  private static List<byte[]> parseArrays(String field) {
    return Stream.of(field.split(",", -1)).map(Base64.getDecoder()::decode).toList();
  }
}
