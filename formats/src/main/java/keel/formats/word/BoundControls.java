package keel.formats.word;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/**
 * Gives a content control that is bound to custom XML the value of that XML, which Word shows. The
 * text in the control is only a cache, which a generator or a document server leaves outdated.
 */
final class BoundControls {
  /** Word writes only such steps: an element with its position, or an attribute. */
  private static final Pattern PATH_STEP =
      Pattern.compile("(@?)(?:[^:\\[\\]()@*]+:)?([^:\\[\\]()@*]+)(?:\\[([1-9][0-9]{0,8})])?");

  private final Map<String, WordElement> rootsByItemId = new HashMap<>();
  private final Part mainPart;
  private final ImportReport report;
  private boolean isLoaded;

  BoundControls(Part mainPart, ImportReport report) {
    this.mainPart = mainPart;
    this.report = report;
  }

  /** Returns the element {@code sdt} with its present value. */
  WordElement resolveControl(WordElement control) {
    WordElement properties = control.getChild("sdtPr");
    WordElement binding = properties.getChild("dataBinding");
    String value = binding.isPresent() ? findValue(binding) : null;
    // A picture and rich text are stored in an encoded form.
    if (value == null
        || properties.getChild("picture").isPresent()
        || value.contains("<pkg:package")) {
      return control;
    }
    String cachedText = control.collectText();
    String text = formatValue(properties, Whitespace.normalizeText(value), cachedText);
    if (text.equals(cachedText)
        || (text.isEmpty() && properties.getChild("showingPlcHdr").isEnabled())) {
      return control;
    }
    boolean isReplaceable =
        control.findDescendant("t").isPresent()
            && List.of("ins", "del", "moveTo", "moveFrom").stream()
                .noneMatch(name -> control.findDescendant(name).isPresent());
    report.addWarning(
        (isReplaceable
                ? "the outdated text %s of a content control becomes its bound value %s"
                : "a content control has the text %s, but its bound value is %s")
            .formatted(ImportReport.quoteText(cachedText), ImportReport.quoteText(text)));
    return isReplaceable ? replaceText(control, new ArrayList<>(List.of(text))) : control;
  }

  private static String formatValue(WordElement properties, String value, String cachedText) {
    WordElement checkBox = properties.getChild("x:checkbox");
    if (checkBox.isPresent()) {
      boolean isChecked = value.equals("true") || value.equals("1");
      return isChecked == checkBox.getChild("x:checked").isEnabled()
          ? cachedText
          : isChecked ? "☒" : "☐";
    }
    String date = value.replaceFirst("T.*", "");
    if (properties.getChild("date").isPresent()) {
      return !date.isEmpty()
              && properties.getChild("date").getAttribute("fullDate").startsWith(date)
          ? cachedText
          : date;
    }
    for (String listName : List.of("dropDownList", "comboBox")) {
      for (WordElement item : properties.getChild(listName).listChildren("listItem")) {
        if (item.getAttribute("value").equals(value)
            && !item.getAttribute("displayText").isEmpty()) {
          return item.getAttribute("displayText");
        }
      }
    }
    return value;
  }

  /** Moves the one item of {@code pendingTexts} to the first text element, and empties the rest. */
  private static WordElement replaceText(WordElement element, List<String> pendingTexts) {
    if (element.name().equals("t")) {
      return new WordElement(
          "t", Map.of(), List.of(), pendingTexts.isEmpty() ? "" : pendingTexts.removeFirst());
    }
    List<WordElement> children = new ArrayList<>();
    element.children().stream()
        .filter(child -> !element.name().equals("r") || child.name().matches("t|rPr"))
        .forEach(child -> children.add(replaceText(child, pendingTexts)));
    return element.withChildren(children);
  }

  /** Returns null if the binding names no value, in which case Word shows the cached text too. */
  private @Nullable String findValue(WordElement binding) {
    loadItems();
    WordElement element =
        rootsByItemId.get(binding.getAttribute("storeItemID").toUpperCase(Locale.ROOT));
    if (element == null) {
      return null;
    }
    String path = binding.getAttribute("xpath");
    for (String step : path.replaceFirst("^/", "").split("/", -1)) {
      Matcher parts = PATH_STEP.matcher(step);
      if (!parts.matches()) {
        report.addWarning(
            "a content control keeps its stored text, since its path %s is not evaluated"
                .formatted(ImportReport.quoteText(path)));
        return null;
      } else if (!parts.group(1).isEmpty()) {
        return element.attributes().get(parts.group(2));
      }
      List<WordElement> matches = element.listChildren("x:" + parts.group(2));
      int index = parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3)) - 1;
      if (index >= matches.size()) {
        return null;
      }
      element = matches.get(index);
    }
    return element.children().isEmpty() ? element.text() : null;
  }

  private void loadItems() {
    if (isLoaded) {
      return;
    }
    isLoaded = true;
    try {
      for (Part item : mainPart.listRelatedParts("customXml")) {
        for (Part properties : item.listRelatedParts("customXmlProps")) {
          rootsByItemId.put(
              WordElement.parsePart(properties).getAttribute("itemID").toUpperCase(Locale.ROOT),
              WordElement.ABSENT.withChildren(List.of(WordElement.parsePart(item))));
        }
      }
    } catch (IOException e) {
      report.addWarning(
          "bound content controls keep their stored text, since their data is unreadable (%s)"
              .formatted(e.getMessage()));
    }
  }
}
