package keel.formats.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The one JSON configuration of the product. Thread-safe. */
public final class Json {
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // Every reader follows a schema and enforces its own limits, with its own message.
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          // Output that an error cut short must not look complete.
          .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .rootValueSeparator("")
          .build();

  private Json() {}

  /** Returns a parser that detects UTF-8, UTF-16 and UTF-32 and closes {@code input}. */
  public static JsonParser createParser(InputStream input) throws IOException {
    return FACTORY.createParser(input);
  }

  /** Returns a generator of UTF-8 that leaves {@code output} open. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return FACTORY.createGenerator(output);
  }

  /** Writes {@code value.toString()} as a string, or null. */
  public static void writeNullableField(JsonGenerator json, String name, @Nullable Object value)
      throws IOException {
    json.writeStringField(name, value == null ? null : value.toString());
  }

  /** Returns the name of {@code constant} in the public interfaces. */
  public static String getPublicName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
