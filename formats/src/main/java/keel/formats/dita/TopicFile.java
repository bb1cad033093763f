package keel.formats.dita;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.XmlNode;

/** What the repairs within one file share: its ids and its document type. Used once. */
final class TopicFile {
  private static final Pattern SINGLE_TYPE_DOCTYPE =
      Pattern.compile("OASIS//DTD DITA ([0-9.x]+ )?(Topic|Concept|Task|Reference)//");

  private final boolean isInMap;
  private final Set<String> topicIds = new HashSet<>();
  private boolean mixesTopicTypes;

  private TopicFile(boolean isInMap) {
    this.isInMap = isInMap;
  }

  /** Repairs the subtree of {@code root}, and returns the content that it cannot hold. */
  static List<XmlNode> repairTree(XmlNode root, boolean isInMap) {
    TopicFile file = new TopicFile(isInMap);
    List<XmlNode> overflow = ContentRepair.repairElement(root, 0, file);
    if (file.mixesTopicTypes
        && SINGLE_TYPE_DOCTYPE.matcher(root.attributes.getOrDefault(Reserved.DOCTYPE, "")).find()) {
      root.setAttribute(
          Reserved.DOCTYPE, "PUBLIC \"-//OASIS//DTD DITA Composite//EN\" \"ditabase.dtd\"");
    }
    return overflow;
  }

  /**
   * Map entries that were moved into a topic are written in the map or, without one, as sections.
   */
  List<XmlNode> selectChildren(List<XmlNode> children) {
    if (isInMap) {
      return children.stream().filter(child -> !Tags.isMapContent(child)).toList();
    }
    children.forEach(child -> child.setAttribute(Reserved.FILE, null));
    return children;
  }

  void repairTag(XmlNode element) {
    Tags.removeDocBookAttributes(element);
    if (Tags.isTopic(element) && !element.attributes.containsKey(Reserved.UNCHECKED_TAG)) {
      String id = DitaReferences.getTopicId(element.attributes, element.nodeId);
      while (!topicIds.add(id)) {
        id += "_";
      }
      element.setAttribute("id", id);
    }
  }

  void observeNesting(XmlNode parent, XmlNode child) {
    mixesTopicTypes |=
        Tags.isTopic(parent) && Tags.isTopic(child) && !parent.name.equals(child.name);
  }
}
