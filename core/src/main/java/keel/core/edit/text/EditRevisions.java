package keel.core.edit.text;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import keel.core.SeenText;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.Node;
import org.jspecify.annotations.Nullable;

/** The revisions that the operations of one edit name. */
public final class EditRevisions {
  private final EditContext edit;
  final RevisionCache cache;
  private final Map<String, Revision> revisionsByName = new HashMap<>();

  private final Set<String> outdatedNames = new HashSet<>();

  /** The revisions that the request itself describes, by name. */
  public Map<String, SeenText> seenTexts = Map.of();

  public EditRevisions(EditContext edit, RevisionCache cache) {
    this.edit = edit;
    this.cache = cache;
  }

  /**
   * {@link TextRecorder#openText Opens} the text of {@code node}, and returns its revision {@code
   * name}, or its current text if that is null.
   */
  Revision openRevision(Node node, @Nullable String name) {
    if (name == null) {
      return openCurrentText(node);
    }
    Revision revision = revisionsByName.get(name);
    if (revision == null || revision.node() != node.id) {
      NodeText text = NodeText.of(edit.nodes, node);
      // An undone part has no range, although its revision equals that of an empty one.
      boolean isCurrent =
          !node.isUndonePart()
              && NodeText.removeMarkSuffix(name)
                  .equals(NodeText.removeMarkSuffix(cache.issueRevision(text)));
      boolean hasSameText = isCurrent || (!node.isUndonePart() && hasSameCharacters(text, name));
      Revision current = openCurrentText(node);
      revision = hasSameText ? current : getEarlierRevision(node, name);
      revisionsByName.put(name, revision);
      if (!isCurrent) {
        outdatedNames.add(name);
      }
    }
    return revision;
  }

  /** Returns whether earlier edits may have split or joined the opened revision {@code name}. */
  boolean hasOtherBreaks(String name) {
    return outdatedNames.contains(name);
  }

  /** Returns whether {@code node} was an undone part in revision {@code name}. Stores no merge. */
  public boolean isOfUndonePart(Node node, @Nullable String name) {
    if (name == null
        || node.textFamily == node.id
        || seenTexts.containsKey(name)
        || (!node.isUndonePart() && hasSameCharacters(NodeText.of(edit.nodes, node), name))) {
      return false;
    }
    Revision opened = revisionsByName.get(name);
    return (opened == null ? cache.getRevision(node.id, name) : opened)
        .parts()
        .getFirst()
        .range()
        .isEmpty();
  }

  private boolean hasSameCharacters(NodeText text, String name) {
    String textRevision = NodeText.removeMarkSuffix(name);
    return textRevision.equals(text.getTextRevision(edit.sites))
        || textRevision.equals(text.hashIdentities(edit.sites));
  }

  /** Returns the characters of {@link #openRevision}, without storing a merge. */
  CharSequence readCharacters(Node node, @Nullable String name) {
    if (revisionsByName.containsKey(name)) {
      return openRevision(node, name);
    }
    NodeText text = NodeText.of(edit.nodes, node);
    if (name == null || hasSameCharacters(text, name)) {
      return text.getCharacters();
    }
    SeenText seen = seenTexts.get(name);
    return seen == null ? cache.getRevision(node.id, name) : seen.characters();
  }

  /** Returns the identities of {@link #readCharacters}. */
  SeenText describeRevision(Node node, String name) {
    NodeText text = NodeText.of(edit.nodes, node);
    if (hasSameCharacters(text, name)) {
      return SeenVersion.describeRevision(Revision.of(text), edit.sites);
    }
    SeenText seen = seenTexts.get(name);
    return seen != null
        ? seen
        : SeenVersion.describeRevision(cache.getRevision(node.id, name), edit.sites);
  }

  private Revision getEarlierRevision(Node node, String name) {
    SeenText seen = seenTexts.get(name);
    if (seen == null) {
      return cache.getRevision(node.id, name);
    }
    Arguments.checkText("base text", seen.characters());
    return new RevisionRebuilder(edit, node, seen).rebuildRevision();
  }

  private Revision openCurrentText(Node node) {
    edit.texts.openText(node);
    return Revision.of(NodeText.of(edit.nodes, node));
  }
}
