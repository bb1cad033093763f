package keel.formats.approval;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.ByteWriter;
import keel.core.Id;

/**
 * All that one section shows, without its generated numbers and the content of its subsections.
 *
 * @param lines what applies from its ancestors, and then its nodes in document order
 * @param warningsBySubsection the lines of the warnings that precede each subsection, in the order
 *     of the subsections
 * @param isIncomplete whether a deleted part is missing from it
 * @param blobs for each picture's hash, a node that shows it
 */
public record SectionContent(
    List<Line> lines,
    Map<Id, List<Line>> warningsBySubsection,
    boolean isIncomplete,
    List<Defect> defects,
    Map<String, Id> blobs) {
  private static final String HASH_VERSION = "1-";

  /** Matches no user text, since a line's markup escapes the quotation marks in values. */
  private static final Pattern PICTURE = Pattern.compile(" #picture=\"([0-9a-f]{64})\"");

  /** The attributes of table commands whose whole effect the grid line of their table states. */
  private static final Pattern GRID_ATTRIBUTE =
      Pattern.compile(
          " keel-(column|last-column|moved|span|changed-span"
              + "|(original|columns|spans|spanned-by|copy-pin|removed-row|ends-before)-[\\w-]+)"
              + "=\"[^\"\\\\]*\"");

  /**
   * One node. Only {@code text} and {@code markup} are hashed.
   *
   * @param text its printed words
   * @param markup its depth, type, attributes, marks, pictures and link targets
   * @param targets the nodes that it refers to, and those from which it takes words
   * @param formatFourText {@code text} with its own scripts separated as in format 4. A reader sees
   *     those raised or lowered, so both texts name the same content.
   */
  public record Line(Id node, String text, String markup, List<Id> targets, String formatFourText) {
    private static final String SUBSECTION = "subsection ";
    private static final String GRID = "grid ";

    public Line(Id node, String text, String markup, List<Id> targets) {
      this(node, text, markup, targets, text);
    }

    static Line forSubsection(Id node, int depth) {
      return new Line(node, "", SUBSECTION + node + " " + depth, List.of());
    }

    static Line forGrid(Id table, String layout) {
      return new Line(table, "", GRID + layout, List.of());
    }

    /** Returns whether it is from an enclosing section. */
    public boolean isInherited() {
      return markup.startsWith("inherited ");
    }

    /** Omits what an undone table command leaves behind, wherever a grid line replaces it. */
    public String getHashedMarkup() {
      return !markup.contains(" keel-") || isInherited() || markup.contains(" #footnote")
          ? markup
          : GRID_ATTRIBUTE.matcher(markup).replaceAll("");
    }

    public boolean isGrid() {
      return markup.startsWith(GRID);
    }

    public boolean isSubsection() {
      return markup.startsWith(SUBSECTION);
    }
  }

  /** What a reader of {@code node} would miss. */
  public record Defect(Kind kind, Id node, String text) {
    /** The lower-case name is the name in the HTTP interface. */
    public enum Kind {
      BROKEN_REFERENCE,
      MISSING_PICTURE,
      EMPTY_WARNING,
      MISSING_PART
    }
  }

  /** Returns the hashes of its {@link #blobs} and of the pictures in its inherited warnings. */
  public List<String> listPrintedBlobs() {
    return Stream.concat(
            blobs.keySet().stream(),
            lines.stream()
                .filter(Line::isInherited)
                .flatMap(line -> PICTURE.matcher(line.markup).results())
                .map(match -> match.group(1)))
        .toList();
  }

  /** Returns the hash that an approval names. docs/approvals.md specifies it. */
  public static String hashLines(List<Line> lines) {
    return hashLines(lines, Line::text, Line::getHashedMarkup);
  }

  private static String hashLines(
      List<Line> lines, Function<Line, String> text, Function<Line, String> markup) {
    return HASH_VERSION
        + hashStrings(
            lines.stream()
                .flatMap(line -> Stream.of(text.apply(line), markup.apply(line)))
                .toList());
  }

  /** Returns the hashes by which a decision can name {@code lines}. Format 4 hashed all markup. */
  public static List<String> listHashes(List<Line> lines) {
    return lines.stream()
            .allMatch(
                line ->
                    line.getHashedMarkup().equals(line.markup)
                        && line.text.equals(line.formatFourText))
        ? List.of(hashLines(lines))
        : Stream.of(
                hashLines(lines),
                hashLines(lines, Line::formatFourText, Line::getHashedMarkup),
                hashLines(lines, Line::formatFourText, Line::markup))
            .distinct()
            .toList();
  }

  /** Returns the SHA-256 of {@code strings}, each as a varint length and UTF-8, in Base64url. */
  public static String hashStrings(List<String> strings) {
    ByteWriter bytes = new ByteWriter(1024);
    strings.forEach(bytes::writeString);
    try {
      return Base64.getUrlEncoder()
          .withoutPadding()
          .encodeToString(MessageDigest.getInstance("SHA-256").digest(bytes.toByteArray()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform must provide SHA-256", e);
    }
  }
}
