package keel.formats.presentation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import keel.core.Mark;
import keel.core.NodeView;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/**
 * Where the ids, keys and paths of an element are resolved: in the file that it was imported from,
 * wherever it stands now. An element without {@link Reserved#SCOPE} has the scope of its parent.
 *
 * @param vocabulary null outside any import
 * @param file the DITA file or S1000D module; else empty
 * @param qualifier tells equal ids of one file apart: a DITA topic's id, or the name of an import
 * @param keyScope the names of the DITA key scopes around the element, each followed by a period
 */
public record SourceScope(
    @Nullable Vocabulary vocabulary, String file, String qualifier, String keyScope) {
  /** The attributes of DocBook and S1000D whose values are the ids of other elements. */
  private static final List<String> ID_REFERENCES =
      Whitespace.splitWords(
          "applicRefId arearefs cautionRefs endterm internalRefId linkend linkends nextActionRefId otherterm startref warningRefs zone");

  private static final Set<String> SCOPED_ATTRIBUTES =
      Resources.parseNames("conkeyref conref href id keyref keys keyscope xml:id");

  public static final SourceScope NONE = new SourceScope(null, "", "", "");

  /** Returns the scope that {@code attributes} state, or else this one. */
  public SourceScope enterElement(Map<String, String> attributes) {
    String value = attributes.getOrDefault(Reserved.SCOPE, "");
    int fileStart = value.indexOf(' ') + 1;
    int fileEnd = value.lastIndexOf('#');
    if (fileStart == 0 || fileEnd < fileStart) {
      return this;
    }
    String[] names = value.substring(0, fileStart - 1).split(":", 2);
    return new SourceScope(
        Vocabulary.findDeclared(Map.of(Reserved.VOCABULARY, names[0])),
        value.substring(fileStart, fileEnd),
        value.substring(fileEnd + 1),
        names.length > 1 ? names[1] : "");
  }

  /** Returns this within the key scope that {@code attributes} may start, by its first name. */
  public SourceScope enterKeyScope(Map<String, String> attributes) {
    List<String> names = Whitespace.splitWords(attributes.getOrDefault("keyscope", ""));
    return names.isEmpty()
        ? this
        : new SourceScope(vocabulary, file, qualifier, keyScope + names.getFirst() + ".");
  }

  /** Returns the full names that the key {@code name} may stand for. An outer scope precedes. */
  public List<String> listKeyNames(String name) {
    List<String> names = new ArrayList<>(List.of(qualifyKey(name)));
    for (int end = keyScope.indexOf('.'); end >= 0; end = keyScope.indexOf('.', end + 1)) {
      names.add(keyScope.substring(0, end + 1) + names.getFirst());
    }
    return names;
  }

  public boolean sharesIds(SourceScope other) {
    return file.equals(other.file) && qualifier.equals(other.qualifier);
  }

  /** Returns the value of {@link Reserved#SCOPE}. */
  public String formatAttribute() {
    return (vocabulary == null ? "" : vocabulary.getPublicName())
        + (keyScope.isEmpty() ? "" : ":" + keyScope)
        + " "
        + file
        + "#"
        + qualifier;
  }

  /** Returns a name for the DITA key {@code name} that no key of another import has. */
  public String qualifyKey(String name) {
    String prefix = getImportDirectory(file).replace('/', '-');
    int start = name.split("/", 2)[0].lastIndexOf('.') + 1; // After the names of key scopes.
    return name.startsWith(prefix, start)
        ? name
        : name.substring(0, start) + prefix + name.substring(start);
  }

  /** Returns the prefix that {@code path} shares with the other files of a further import. */
  public static String getImportDirectory(String path) {
    int end = 0;
    while (path.startsWith(Reserved.PREFIX, end) && path.indexOf('/', end) > 0) {
      end = path.indexOf('/', end) + 1;
    }
    return path.substring(0, end);
  }

  public static List<String> listReferencedIds(Map<String, String> attributes) {
    List<String> ids = new ArrayList<>();
    attributes.forEach(
        (name, value) -> {
          if (ID_REFERENCES.contains(name)) {
            ids.addAll(Whitespace.splitWords(value));
          } else if (name.equals("xlink:href") && value.startsWith("#")) {
            ids.add(value.substring(1));
          }
        });
    return ids;
  }

  /** Returns whether an element has or names an id, key or path. */
  public static boolean dependsOnScope(Map<String, String> attributes) {
    return !Collections.disjoint(SCOPED_ATTRIBUTES, attributes.keySet())
        || !listReferencedIds(attributes).isEmpty();
  }

  /** Returns the types of {@code node} and its marks that depend on a scope and state none. */
  public static Set<String> listUnboundTypes(NodeView node) {
    if (node.attributes().isEmpty() && node.marks().isEmpty()) {
      return Set.of();
    }
    Set<String> types = new TreeSet<>();
    BiConsumer<String, Map<String, String>> collector =
        (type, attributes) -> {
          if (!attributes.containsKey(Reserved.SCOPE) && dependsOnScope(attributes)) {
            types.add(type);
          }
        };
    collector.accept(node.type(), node.attributes());
    for (Mark mark : node.marks()) {
      if (!mark.attributes().containsKey(Reserved.SCOPE)) {
        InlineContent.forEachElement(
            List.of(mark), attributes -> collector.accept(mark.type(), attributes));
      }
    }
    return types;
  }
}
