package keel.formats.xml;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the elements that an editor creates, or that come from a file in another vocabulary, their
 * names in the manual's vocabulary. Elements that the vocabulary has itself stay as they are.
 */
public final class Translator {
  private static final String XLINK_HREF = "xlink:href";

  private static final Map<String, String> DITA_NAMES =
      parsePairs(
          """
          para=p programlisting=codeblock itemizedlist=ul orderedlist=ol listitem=li procedure=ol
          literal=codeph subscript=sub superscript=sup warning=note caution=note emphasis=i
          footnote=fn
          """);
  private static final Map<String, String> S1000D_NAMES =
      parsePairs(
          """
          section=levelledPara chapter=levelledPara part=levelledPara step=proceduralStep
          itemizedlist=randomList orderedlist=sequentialList listitem=listItem xref=internalRef
          literal=verbatimText subscript=subScript superscript=superScript
          """);
  private static final Map<String, String> DOCBOOK_NAMES =
      parsePairs(
          """
          p=para codeblock=programlisting pre=programlisting ul=itemizedlist ol=orderedlist
          li=listitem steps=procedure substep=step b=emphasis i=emphasis codeph=literal
          sub=subscript sup=superscript fn=footnote levelledPara=section proceduralStep=step
          mainProcedure=procedure randomList=itemizedlist sequentialList=orderedlist
          listItem=listitem verbatimText=literal subScript=subscript superScript=superscript
          """);

  /** For elements that hold no text themselves: the child that does. */
  private static final Map<String, String> S1000D_TEXT_WRAPPERS =
      parsePairs(
          """
          note=notePara warning=warningAndCautionPara caution=warningAndCautionPara entry=para
          proceduralStep=para listItem=para levelledPara=para
          """);

  private static final Set<String> SUBSTEP_NAMES = Set.of("step", "substep", "substeps");

  private Translator() {}

  /** Renames {@code element} and its attributes. */
  public static void translateTag(Vocabulary vocabulary, XmlNode element) {
    if (element.attributes.containsKey(Reserved.UNCHECKED_TAG)) {
      return;
    }
    switch (vocabulary) {
      case DOCBOOK4, DOCBOOK5 -> translateToDocBook(vocabulary, element);
      case DITA -> translateToDita(element);
      case S1000D -> translateToS1000d(element);
      case GENERIC -> {}
    }
  }

  /** Returns the element that must hold the text of {@code elementName}, or null. */
  public static @Nullable String findTextWrapper(Vocabulary vocabulary, String elementName) {
    return vocabulary == Vocabulary.S1000D ? S1000D_TEXT_WRAPPERS.get(elementName) : null;
  }

  /** Puts each run of inline nodes that is not ignorable into an element {@code wrapperName}. */
  public static List<XmlNode> wrapInlineRuns(List<XmlNode> nodes, String wrapperName) {
    List<XmlNode> result = new ArrayList<>();
    List<XmlNode> run = null;
    for (XmlNode node : nodes) {
      if (!node.isInline) {
        run = null;
      } else if (run == null && !node.isIgnorable()) {
        run = new ArrayList<>();
        result.add(XmlNode.createElement(wrapperName, run));
      }
      (run == null ? result : run).add(node);
    }
    return result;
  }

  /**
   * Puts the steps among the {@code children} of a step, and all between them, into one {@code
   * substeps}, as the manual numbers them in one sequence.
   */
  public static List<XmlNode> groupSubsteps(List<XmlNode> children) {
    List<XmlNode> parts =
        children.stream().filter(child -> SUBSTEP_NAMES.contains(child.name)).toList();
    if (parts.size() < 2) {
      return children;
    }
    // The condition of one group must not extend to the steps of the others.
    parts.stream()
        .filter(part -> part.name.equals("substeps"))
        .forEach(part -> Conditions.moveToChildren(part, "para"));
    List<XmlNode> result = new ArrayList<>(children);
    List<XmlNode> range =
        result.subList(result.indexOf(parts.getFirst()), result.indexOf(parts.getLast()) + 1);
    XmlNode group = XmlNode.createElement("substeps", List.of());
    List<XmlNode> content = new ArrayList<>();
    for (XmlNode node : range) {
      if (!node.name.equals("substeps")) {
        content.add(node);
      } else if (group.attributes.isEmpty()
          || group.attributes.entrySet().containsAll(node.attributes.entrySet())) {
        group = group.attributes.isEmpty() ? node : group;
        content.addAll(node.pinChildren());
      } else {
        return children; // A merge would lose an id.
      }
    }
    group.setChildren(content);
    range.clear();
    range.add(group);
    return result;
  }

  private static void translateToDocBook(Vocabulary vocabulary, XmlNode element) {
    String name = element.name;
    element.name = DOCBOOK_NAMES.getOrDefault(name, name);
    if (name.equals("b")) {
      element.setAttribute("role", "bold");
    }
    if (element.attributes.isEmpty()) {
      return;
    }
    renameAttribute(
        element, vocabulary == Vocabulary.DOCBOOK5 ? "id" : "xml:id", vocabulary.getIdAttribute());
    String type = element.attributes.getOrDefault("type", "");
    if (name.equals("note") && List.of("warning", "caution", "danger").contains(type)) {
      element.name = type.equals("caution") ? type : "warning";
    } else if (vocabulary == Vocabulary.DOCBOOK5 && name.equals("ulink")) {
      element.name = "link";
      renameAttribute(element, "url", XLINK_HREF);
    } else if (vocabulary == Vocabulary.DOCBOOK4
        && name.equals("link")
        && element.attributes.containsKey(XLINK_HREF)) {
      element.name = "ulink";
      renameAttribute(element, XLINK_HREF, "url");
    }
  }

  private static void translateToDita(XmlNode element) {
    String name = element.name;
    element.name = DITA_NAMES.getOrDefault(name, name);
    if (name.equals("warning") || name.equals("caution")) {
      element.setAttribute("type", name);
    } else if (name.equals("emphasis") && "bold".equals(element.attributes.get("role"))) {
      element.name = "b";
      element.setAttribute("role", null);
    } else if (name.equals("link") && element.attributes.containsKey(XLINK_HREF)) {
      element.name = "xref";
      renameAttribute(element, XLINK_HREF, "href");
      element.setAttribute("scope", "external");
      element.setAttribute("format", "html");
    }
  }

  private static void translateToS1000d(XmlNode element) {
    element.name = S1000D_NAMES.getOrDefault(element.name, element.name);
    if (element.name.equals("emphasis") && "bold".equals(element.attributes.get("role"))) {
      element.setAttribute("role", null); // Bold is the default.
    } else if (element.name.equals("emphasis") && element.attributes.isEmpty()) {
      element.setAttribute("emphasisType", "em02");
    } else if (element.name.equals("link") && element.attributes.containsKey(XLINK_HREF)) {
      element.name = "externalPubRef";
      for (String name : List.of("externalPubTitle", "externalPubRefIdent")) {
        XmlNode wrapper = XmlNode.createElement(name, element.getChildren());
        wrapper.isInline = true;
        element.setChildren(List.of(wrapper));
      }
    }
  }

  private static void renameAttribute(XmlNode element, String oldName, String newName) {
    String value = element.attributes.get(oldName);
    if (value != null && !element.attributes.containsKey(newName)) {
      element.setAttribute(oldName, null);
      element.setAttribute(newName, value);
    }
  }

  private static Map<String, String> parsePairs(String pairs) {
    Map<String, String> names = new TreeMap<>();
    for (String pair : Whitespace.splitWords(pairs)) {
      names.put(pair.substring(0, pair.indexOf('=')), pair.substring(pair.indexOf('=') + 1));
    }
    return Map.copyOf(names);
  }
}
