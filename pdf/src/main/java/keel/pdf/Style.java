package keel.pdf;

/**
 * What a block inherits.
 *
 * @param width the length of a line
 * @param scale multiplies every font size, indent and padding; below 1 in a table that is too wide
 * @param isChanged whether each paragraph gets a change bar
 */
record Style(double width, double scale, Face face, boolean isChanged, Container container) {
  enum Container {
    FLOW,
    BOX,
    CELL
  }

  static final double PAGE_WIDTH = 481;
  static final double LANDSCAPE_WIDTH = 728;
  static final double FONT_SIZE = 10;

  private static final double MIN_LINE_WIDTH = 200;

  /** The style outside any box. */
  static final Style FLOW = new Style(PAGE_WIDTH, 1, Face.REGULAR, false, Container.FLOW);

  /** Returns the style inside a box whose content is {@code innerWidth} wide. */
  Style enterBox(double innerWidth) {
    return new Style(
        innerWidth,
        scale,
        face,
        isChanged,
        container == Container.CELL ? container : Container.BOX);
  }

  Style enterCell(double innerWidth) {
    return new Style(innerWidth, scale, face, isChanged, Container.CELL);
  }

  boolean isFlowLevel() {
    return container == Container.FLOW;
  }

  Style toLandscape() {
    return new Style(LANDSCAPE_WIDTH, scale, face, isChanged, container);
  }

  Style withScale(double newScale) {
    return new Style(width, newScale, face, isChanged, container);
  }

  Style withChange(boolean hasChange) {
    return hasChange && !isChanged ? new Style(width, scale, face, true, container) : this;
  }

  /** Returns the style of the content of {@code element}. */
  Style enterElement(Element element) {
    boolean isBold =
        element.tag().equals("th")
            || element.tag().equals("caption")
            || element.hasClass("heading")
            || element.hasClass("term");
    return new Style(width, scale, isBold ? face.toBold() : face, isChanged, container)
        .withChange(
            element.hasClass("added")
                || element.hasClass("removed")
                || (element.hasClass("changed")
                    && element.children().stream().noneMatch(Element::isParagraph)));
  }

  double getFontSize() {
    return FONT_SIZE * scale;
  }

  /** Returns whether a box may take {@code indent} from the line; deep nesting stops indenting. */
  boolean allowsIndent(double indent) {
    // The width of a column allows for every indent in it.
    return container == Container.CELL || width - indent >= MIN_LINE_WIDTH;
  }
}
