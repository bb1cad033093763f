package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import org.junit.jupiter.api.Test;

class TextCoderTest {
  private static final List<String> FRAGMENTS =
      List.of(
          " ",
          " ",
          " ",
          "  ",
          ". ",
          ".",
          "pump",
          "Pump",
          "PUMP",
          "a",
          "A",
          "x",
          "@",
          "`",
          "[",
          "12",
          "\u0000",
          "\n",
          "é",
          "Клапан",
          "밸브",
          "阀门",
          "。",
          "’",
          "\ud83d\udd27",
          "\uffff",
          "w".repeat(TextModel.MAX_TOKEN_BYTES),
          "-".repeat(TextModel.MAX_TOKEN_BYTES + 1));

  @Test
  void decodesEveryMixOfScriptsCasesAndSpaces() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<String> strings =
          Stream.generate(() -> joinRandomly(FRAGMENTS, "", 1 + random.nextInt(20), random))
              .limit(seed)
              .toList();
      int[] keys = random.ints(strings.size(), 0, 1 + seed).toArray();
      TextEncoder encoder = new TextEncoder();
      for (int index = 0; index < keys.length; index++) {
        encoder.writeString(strings.get(index), keys[index]);
      }
      TextDecoder decoder = new TextDecoder(encoder.finish());
      assertThat(IntStream.of(keys).mapToObj(decoder::readString))
          .as("seed %d", seed)
          .isEqualTo(strings);
      assertThat(decoder.hasRemaining()).isFalse();
      assertThatThrownBy(() -> decoder.readString(0)).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void longTextIsDividedIntoSegments() {
    String string = "Open valve ".repeat(SegmentedTextEncoder.MAX_SEGMENT_LENGTH / 40);
    SegmentedTextEncoder encoder = new SegmentedTextEncoder();
    for (int index = 0; index < 9; index++) {
      encoder.finishSegmentIfFull();
      encoder.writeString(string + index, index % 3);
    }
    byte[] column = encoder.finish();

    int segmentCount = 0;
    for (ByteReader reader = new ByteReader(column); reader.hasRemaining(); segmentCount++) {
      reader.advance(reader.readCount());
    }
    assertThat(segmentCount).isEqualTo(3);
    SegmentedTextDecoder decoder = new SegmentedTextDecoder(column);
    for (int index = 0; index < 9; index++) {
      assertThat(decoder.hasRemaining()).isTrue();
      assertThat(decoder.readString(index % 3)).isEqualTo(string + index);
    }
    assertThat(decoder.hasRemaining()).isFalse();
  }

  @Test
  void knownWordTakesAboutTheLogarithmOfTheVocabulary() {
    Random random = new Random(1);
    List<String> words = generateWords(256, random);
    int wordCount = 100_000;
    assertThat(encodeCopies(joinRandomly(words, " ", wordCount, random), 1).length)
        .isBetween(wordCount, wordCount * 106 / 100);
  }

  @Test
  void repeatedPassageTakesAFractionOfItsFirstOccurrence() {
    Random random = new Random(1);
    String passage = joinRandomly(generateWords(500, random), " ", 3000, random);
    assertThat(encodeCopies(passage, 5).length)
        .isLessThan(encodeCopies(passage, 1).length * 11 / 10);
  }

  private static byte[] encodeCopies(String string, int count) {
    TextEncoder encoder = new TextEncoder();
    for (int copy = 0; copy < count; copy++) {
      encoder.writeString(string, 0);
    }
    return encoder.finish();
  }

  private static List<String> generateWords(int count, Random random) {
    return Stream.generate(() -> new String(random.ints(8, 'a', 'z' + 1).toArray(), 0, 8))
        .limit(count)
        .toList();
  }

  private static String joinRandomly(
      List<String> parts, String separator, int count, Random random) {
    return random
        .ints(count, 0, parts.size())
        .mapToObj(parts::get)
        .collect(Collectors.joining(separator));
  }
}
