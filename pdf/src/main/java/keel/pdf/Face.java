package keel.pdf;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.fontbox.ttf.TTFParser;
import org.apache.fontbox.ttf.TrueTypeFont;
import org.apache.pdfbox.io.RandomAccessReadBuffer;
import org.jspecify.annotations.Nullable;

/** The bundled fonts. The name of a constant is its font family in XSL-FO. Not thread-safe. */
enum Face {
  REGULAR("DejaVuSansCondensed"),
  BOLD("DejaVuSansCondensed-Bold"),
  ITALIC("DejaVuSansCondensed-Oblique"),
  BOLD_ITALIC("DejaVuSansCondensed-BoldOblique"),
  MONOSPACE("DejaVuSansMono"),
  MONOSPACE_BOLD("DejaVuSansMono-Bold"),
  MONOSPACE_ITALIC("DejaVuSansMono-Oblique"),
  MONOSPACE_BOLD_ITALIC("DejaVuSansMono-BoldOblique"),
  CJK("NotoSansSC-Regular");

  private record Metrics(TrueTypeFont font, Map<Integer, Double> widthsByCodePoint) {}

  private static final double NO_GLYPH = -1;
  private static final Map<Face, Metrics> LOADED_METRICS = new EnumMap<>(Face.class);

  private final String fileName;

  Face(String fileName) {
    this.fileName = fileName;
  }

  /** Returns the text that stands for a character that no face has. */
  static String formatMissingCharacter(int codePoint) {
    return "[U+%04X]".formatted(codePoint);
  }

  /** Returns whether {@code codePoint} is visible, and no face has a glyph for it. */
  static boolean isMissing(int codePoint) {
    return !Character.isWhitespace(codePoint)
        && !isInvisible(codePoint)
        && REGULAR.findFaceWith(codePoint) == null;
  }

  /** Returns whether {@code codePoint} is a format character or a variation selector. */
  static boolean isInvisible(int codePoint) {
    return Character.getType(codePoint) == Character.FORMAT
        || (codePoint >= 0xFE00 && codePoint <= 0xFE0F);
  }

  InputStream openFile() {
    return Objects.requireNonNull(Face.class.getResourceAsStream("fonts/" + fileName + ".ttf"));
  }

  Face toBold() {
    return switch (this) {
      case REGULAR, BOLD, CJK -> BOLD;
      case ITALIC, BOLD_ITALIC -> BOLD_ITALIC;
      case MONOSPACE, MONOSPACE_BOLD -> MONOSPACE_BOLD;
      case MONOSPACE_ITALIC, MONOSPACE_BOLD_ITALIC -> MONOSPACE_BOLD_ITALIC;
    };
  }

  Face toItalic() {
    return switch (this) {
      case REGULAR, ITALIC, CJK -> ITALIC;
      case BOLD, BOLD_ITALIC -> BOLD_ITALIC;
      case MONOSPACE, MONOSPACE_ITALIC -> MONOSPACE_ITALIC;
      case MONOSPACE_BOLD, MONOSPACE_BOLD_ITALIC -> MONOSPACE_BOLD_ITALIC;
    };
  }

  /** Returns this face if it has a glyph for {@code codePoint}, else a fallback that has one. */
  @Nullable Face findFaceWith(int codePoint) {
    // After a supplementary character, FOP maps the font's later glyphs to the wrong text.
    if (Character.isSupplementaryCodePoint(codePoint)) {
      return null;
    } else if (measureCharacter(codePoint) != NO_GLYPH) {
      return this;
    }
    return this == CJK ? null : (this == REGULAR ? CJK : REGULAR).findFaceWith(codePoint);
  }

  /** Returns the advance in em, or a negative number if this face has no such glyph. */
  double measureCharacter(int codePoint) {
    Metrics metrics = LOADED_METRICS.computeIfAbsent(this, Face::loadMetrics);
    return metrics.widthsByCodePoint.computeIfAbsent(
        codePoint, key -> readWidth(metrics.font, key));
  }

  private Metrics loadMetrics() {
    try (InputStream input = openFile()) {
      return new Metrics(new TTFParser().parse(new RandomAccessReadBuffer(input)), new HashMap<>());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static double readWidth(TrueTypeFont font, int codePoint) {
    try {
      int glyphId = font.getUnicodeCmapLookup().getGlyphId(codePoint);
      return glyphId == 0
          ? NO_GLYPH
          : (double) font.getAdvanceWidth(glyphId) / font.getUnitsPerEm();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
