package keel.formats.json;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A streaming reader that checks the type of each value. Every method works on the current token; a
 * mismatch throws a {@link JsonParseException} that names the value's path, what was found and what
 * was expected. No returned string has an unpaired surrogate. Used by one thread.
 */
public final class JsonReader implements Closeable {
  private static final int MAX_QUOTED_LENGTH = 200;

  private final JsonParser parser;
  private final long maxValueCount;
  private long valueCount;

  public JsonReader(InputStream input) throws IOException {
    this(input, Long.MAX_VALUE);
  }

  /** Throws {@link StreamConstraintsException} after {@code maxValueCount} fields and elements. */
  public JsonReader(InputStream input, long maxValueCount) throws IOException {
    this.parser = Json.createParser(input);
    this.maxValueCount = maxValueCount;
  }

  /** Advances to the next top-level value; returns false at the end of the input. */
  public boolean nextDocument() throws IOException {
    return parser.nextToken() != null;
  }

  /** Advances to the value of the next field and returns its name; null at the object's end. */
  public @Nullable String nextField() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      checkSurrogates(name);
      countValue();
      parser.nextToken();
    }
    return name;
  }

  /** Advances to the next element; returns false at the array's end. */
  public boolean nextElement() throws IOException {
    if (parser.nextToken() == JsonToken.END_ARRAY) {
      return false;
    }
    countValue();
    return true;
  }

  public boolean isNull() {
    return parser.hasToken(JsonToken.VALUE_NULL);
  }

  public boolean isObject() {
    return parser.hasToken(JsonToken.START_OBJECT);
  }

  public void expectObject() throws IOException {
    expectToken(JsonToken.START_OBJECT, "an object");
  }

  public void expectArray() throws IOException {
    expectToken(JsonToken.START_ARRAY, "an array");
  }

  /** Checks that nothing but white space follows the top-level value. */
  public void expectEnd() throws IOException {
    if (nextDocument()) {
      throw new JsonParseException(parser, "further content follows the JSON value");
    }
  }

  public String readString() throws IOException {
    expectToken(JsonToken.VALUE_STRING, "a string");
    return checkSurrogates(parser.getText());
  }

  public @Nullable String readNullableString() throws IOException {
    return isNull() ? null : readString();
  }

  /** Reads a string, or null as the empty string. */
  public String readOptionalString() throws IOException {
    return isNull() ? "" : readString();
  }

  /** Reads a string, or an integer as its decimal form. */
  public String readStringOrInteger() throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return parser.getText();
    }
    expectToken(JsonToken.VALUE_STRING, "a string or an integer");
    return readString();
  }

  /** Reads an integer and clamps it to the range of {@code int}, for the caller's range check. */
  public int readClampedInt() throws IOException {
    expectToken(JsonToken.VALUE_NUMBER_INT, "an integer");
    return parser.getNumberType() == JsonParser.NumberType.INT
        ? parser.getIntValue()
        : (int) parser.getDoubleValue();
  }

  public boolean readBoolean() throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_TRUE)) {
      expectToken(JsonToken.VALUE_FALSE, "true or false");
    }
    return parser.getBooleanValue();
  }

  /** Skips the current value with its content. */
  public void skipValue() throws IOException {
    parser.skipChildren();
  }

  /** Returns {@code value}, which holds the field {@code name} of the object that just ended. */
  public <T> T requireField(String name, @Nullable T value) throws JsonParseException {
    if (value == null) {
      throw createError("lacks the required field \"" + name + "\"");
    }
    return value;
  }

  /** Returns the error for the current field, which is not one of {@code expectedFields}. */
  public JsonParseException createUnknownFieldError(String expectedFields) {
    return createError("is an unknown field, expected one of: " + expectedFields);
  }

  /** Returns an error whose message is the path of the current value, then {@code predicate}. */
  public JsonParseException createError(String predicate) {
    String path = formatPath();
    return new JsonParseException(
        parser, (path.isEmpty() ? "the JSON value" : path) + " " + predicate);
  }

  /** Returns the line of the current token, from 1. */
  public int getLineNumber() {
    return parser.currentTokenLocation().getLineNr();
  }

  /** Returns the cause of {@code error} without the parser's notes on its own configuration. */
  public static String describeError(JsonProcessingException error) {
    if (error instanceof JsonEOFException) {
      return "the input ends inside a JSON value";
    }
    String message = error.getOriginalMessage();
    int noteIndex = message.indexOf(" (for ");
    return noteIndex >= 0 && message.contains("[Source:")
        ? message.substring(0, noteIndex)
        : message;
  }

  /** Returns {@code value} in quotes, shortened to a length that suits an error message. */
  public static String quoteValue(String value) {
    return '"' + abbreviateText(value) + '"';
  }

  @Override
  public void close() throws IOException {
    parser.close();
  }

  private static String abbreviateText(String text) {
    int half = MAX_QUOTED_LENGTH / 2;
    String shown =
        text.length() <= MAX_QUOTED_LENGTH
            ? text
            : text.substring(0, half) + "..." + text.substring(text.length() - half);
    // The round trip replaces unpaired surrogates, which no reply can encode.
    return new String(shown.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  private void countValue() throws StreamConstraintsException {
    if (++valueCount > maxValueCount) {
      throw new StreamConstraintsException(
          "the input exceeds the limit of " + maxValueCount + " JSON values");
    }
  }

  private String formatPath() {
    JsonStreamContext context = parser.getParsingContext();
    if (parser.hasToken(JsonToken.START_OBJECT) || parser.hasToken(JsonToken.START_ARRAY)) {
      context = context.getParent();
    }
    StringBuilder path = new StringBuilder();
    for (; !context.inRoot(); context = context.getParent()) {
      path.insert(
          0,
          context.inArray()
              ? "[" + context.getCurrentIndex() + "]"
              : "." + context.getCurrentName());
    }
    return abbreviateText(path.substring(!path.isEmpty() && path.charAt(0) == '.' ? 1 : 0));
  }

  private void expectToken(JsonToken expected, String description) throws JsonParseException {
    if (!parser.hasToken(expected)) {
      throw createError("is " + describeToken() + ", expected " + description);
    }
  }

  private String describeToken() {
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> "a string";
      case VALUE_NUMBER_INT -> "an integer";
      case VALUE_NUMBER_FLOAT -> "a number with a fraction or exponent";
      case VALUE_TRUE, VALUE_FALSE -> "a boolean";
      case VALUE_NULL -> "null";
      case null, default -> "missing";
    };
  }

  private String checkSurrogates(String value) throws JsonParseException {
    for (int index = 0; index < value.length(); index++) {
      char unit = value.charAt(index);
      if (Character.isSurrogate(unit)) {
        if (!Character.isSupplementaryCodePoint(value.codePointAt(index))) {
          throw createError(
              "has the unpaired surrogate \\u" + Integer.toHexString(unit) + " at offset " + index);
        }
        index++;
      }
    }
    return value;
  }
}
