package keel.peer.editor;

import java.util.Set;
import keel.core.NodeView;

/** Decides which nodes have a heading, a number and a page of their own. */
public final class Sections {
  private static final Set<String> TYPES =
      Set.of(
          ("set book part chapter appendix preface article glossary refentry section sect1 sect2"
                  + " sect3 sect4 sect5 simplesect topic concept task reference topicref topichead"
                  + " dmodule pmEntry levelledPara")
              .split(" "));

  private static final Set<String> TOPIC_TYPES = Set.of("topic", "concept", "task", "reference");

  /** DITA and S1000D put these between a section and its subsections. */
  private static final Set<String> WRAPPER_TYPES =
      Set.of("topicgroup", "body", "conbody", "refbody", "taskbody", "content", "description");

  private Sections() {}

  /**
   * Returns whether a node of {@code type} is the DITA topic that its {@code parent}, in a map,
   * refers to.
   */
  static boolean isReferencedTopic(String type, NodeView parent) {
    return TOPIC_TYPES.contains(type)
        && isSection(parent)
        && (parent.attributes().containsKey("href") || parent.attributes().containsKey("keyref"));
  }

  /**
   * Returns whether the sections in a node of {@code type} are numbered as those of its {@code
   * parent}.
   */
  static boolean isWrapper(String type, NodeView parent) {
    return WRAPPER_TYPES.contains(type) || isReferencedTopic(type, parent);
  }

  public static boolean isSection(NodeView node) {
    return node.parent() == null || isSectionType(node.type());
  }

  static boolean isSectionType(String type) {
    return TYPES.contains(type);
  }
}
