package keel.formats.importer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ctc.wstx.api.ReaderConfig;
import com.ctc.wstx.cfg.XmlConsts;
import com.ctc.wstx.io.InputBootstrapper;
import com.ctc.wstx.io.StreamBootstrapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
import javax.xml.stream.XMLStreamException;
import javax.xml.transform.stream.StreamSource;
import org.jspecify.annotations.Nullable;

/** Decodes whole files, and reports the line of an invalid byte. */
final class TextFiles {
  private static final int UTF_8_MARK_LENGTH = 3;

  private TextFiles() {}

  /** Returns the text without a byte order mark, and with line feeds as in parsed XML. */
  static String decodeText(Path file, byte[] bytes, Charset declaredCharset)
      throws ImportException {
    Charset charset = Objects.requireNonNullElse(findMarkedCharset(bytes), declaredCharset);
    ByteBuffer input = ByteBuffer.wrap(bytes);
    try {
      String text = charset.newDecoder().decode(input).toString();
      int controlIndex = charset.name().startsWith("ISO-8859-") ? findControlCharacter(text) : -1;
      if (controlIndex >= 0) {
        throw new ImportException(
            file,
            countLines(text.substring(0, controlIndex)),
            "the byte 0x%02X is an invisible control character in %s; declare the file's real encoding, such as windows-1252 or UTF-8"
                .formatted((int) text.charAt(controlIndex), charset));
      }
      return text.substring(text.startsWith("\uFEFF") ? 1 : 0).replace("\r\n", "\n");
    } catch (CharacterCodingException e) {
      String prefix = new String(bytes, 0, input.position(), charset);
      throw new ImportException(
          file,
          countLines(prefix),
          "the byte 0x%02X is not valid %s; declare the file's encoding, or save it as %s"
              .formatted(bytes[input.position()], charset, charset));
    }
  }

  /** Returns the index of the first C1 control character of {@code text}, or -1. */
  static int findControlCharacter(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) >= 0x80 && text.charAt(index) <= 0x9F) {
        return index;
      }
    }
    return -1;
  }

  private static int countLines(String text) {
    return 1 + (int) text.chars().filter(unit -> unit == '\n').count();
  }

  /**
   * Throws at the first invalid byte of an XML document or, unless {@code isDocument}, an entity.
   */
  static void checkDeclaredEncoding(Path file, boolean isDocument) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    if (findMarkedCharset(bytes) != null) {
      return; // createSource has decoded it strictly.
    }
    InputBootstrapper declaration =
        StreamBootstrapper.getInstance(null, null, bytes, 0, bytes.length);
    try (Reader _ =
        declaration.bootstrapInput(
            ReaderConfig.createFullDefaults(), isDocument, XmlConsts.XML_V_11)) {
      decodeText(file, bytes, Charset.forName(declaration.getInputEncoding()));
    } catch (XMLStreamException e) {
      throw new ImportException(file, 1, String.valueOf(e.getMessage()));
    }
  }

  static void checkUtf8(Path file) throws IOException {
    decodeText(file, Files.readAllBytes(file), UTF_8);
  }

  /**
   * Returns {@code content} for the XML parser. An editor that saves a file with a byte order mark
   * leaves its encoding declaration as it was, so the mark decides.
   */
  static StreamSource createSource(Path file, InputStream content) throws IOException {
    PushbackInputStream input = new PushbackInputStream(content, UTF_8_MARK_LENGTH);
    byte[] start = input.readNBytes(UTF_8_MARK_LENGTH);
    Charset charset = findMarkedCharset(start);
    if (!UTF_8.equals(charset)) {
      input.unread(start);
    }
    String uri = file.toUri().toString();
    return charset == null
        ? new StreamSource(input, uri)
        : new StreamSource(new InputStreamReader(input, charset.newDecoder()), uri);
  }

  private static @Nullable Charset findMarkedCharset(byte[] bytes) {
    String start = HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, UTF_8_MARK_LENGTH));
    return start.equals("efbbbf") ? UTF_8 : start.matches("feff.*|fffe(?!00).*") ? UTF_16 : null;
  }
}
