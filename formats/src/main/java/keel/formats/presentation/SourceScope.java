package keel.formats.presentation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.formats.xml.Reserved;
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
 */
public record SourceScope(@Nullable Vocabulary vocabulary, String file, String qualifier) {
  /** The attributes of DocBook and S1000D whose values are the ids of other elements. */
  public static final List<String> ID_REFERENCES =
      Whitespace.splitWords(
          "applicRefId arearefs cautionRefs endterm internalRefId linkend linkends nextActionRefId otherterm startref warningRefs zone");

  public static final SourceScope NONE = new SourceScope(null, "", "");

  /** Returns the scope that {@code attributes} state, or else this one. */
  public SourceScope enterElement(Map<String, String> attributes) {
    String value = attributes.getOrDefault(Reserved.SCOPE, "");
    int fileStart = value.indexOf(' ') + 1;
    int fileEnd = value.lastIndexOf('#');
    return fileStart == 0 || fileEnd < fileStart
        ? this
        : new SourceScope(
            Vocabulary.findDeclared(Map.of(Reserved.VOCABULARY, value.substring(0, fileStart - 1))),
            value.substring(fileStart, fileEnd),
            value.substring(fileEnd + 1));
  }

  /** Returns the value of {@link Reserved#SCOPE}. */
  public String formatAttribute() {
    return (vocabulary == null ? "" : vocabulary.getPublicName()) + " " + file + "#" + qualifier;
  }

  /** Returns a name for the DITA key {@code name} that no key of another import has. */
  public String qualifyKey(String name) {
    String prefix = getImportDirectory(file).replace('/', '-');
    return name.startsWith(prefix) ? name : prefix + name;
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
}
