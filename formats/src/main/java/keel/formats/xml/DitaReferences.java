package keel.formats.xml;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import keel.core.Id;
import org.jspecify.annotations.Nullable;

/** Interprets the relative URIs by which XML files, and DITA's above all, name each other. */
public final class DitaReferences {
  /** {@code topicref} and its specializations in the standard map types. */
  public static final Set<String> TOPIC_REFERENCES =
      Resources.parseNames(
          """
          abbrevlist amendments anchorref appendices appendix bibliolist bookabstract booklist
          chapter colophon dedication draftintro figurelist glossarylist glossref indexlist keydef
          mapref notices part preface tablelist toc topichead topicref topicset topicsetref
          trademarklist
          """);

  /** The elements of a map that only group entries. */
  public static final Set<String> MAP_GROUPS =
      Set.of("backmatter", "booklists", "frontmatter", "reltable", "topicgroup");

  public static final String TOPIC_DOCTYPE =
      "PUBLIC \"-//OASIS//DTD DITA Topic//EN\" \"topic.dtd\"";

  private static final Pattern SCHEME =
      Pattern.compile("[A-Za-z][A-Za-z0-9+.-]+:.*|//.*|\\\\\\\\.*");

  private DitaReferences() {}

  public static boolean hasTarget(Map<String, String> attributes) {
    return attributes.containsKey("href") || attributes.containsKey("keyref");
  }

  /** Returns whether an entry in the map {@code mapPath} may stand for the file {@code path}. */
  public static boolean namesFile(
      Map<String, String> entryAttributes, String mapPath, String path) {
    String uri = entryAttributes.get("href");
    return uri == null
        ? entryAttributes.containsKey("keyref")
        : resolvePath(mapPath, uri).equals(path);
  }

  public static boolean isTopicOrMap(String name, Map<String, String> attributes) {
    return Vocabulary.DITA.divisions.contains(name) || attributes.containsKey(Reserved.FILE);
  }

  /** Returns the id under which the section {@code node} is exported as a topic. */
  public static String getTopicId(Map<String, String> attributes, @Nullable Id node) {
    String id = attributes.getOrDefault("id", "");
    return XmlSyntax.isLocalName(id) ? id : Reserved.PREFIX + node;
  }

  /**
   * Returns the path of the file for {@code node}, a section that was written in the map {@code
   * mapPath}.
   */
  public static String createTopicPath(String mapPath, @Nullable Id node) {
    return resolvePath(mapPath, "topic-" + node + ".dita");
  }

  /** Returns whether {@code uri} has a scheme or names a host. */
  public static boolean isAbsolute(String uri) {
    return SCHEME.matcher(uri).matches();
  }

  /** Returns whether a topic reference's {@code href} is a DITA file of this publication. */
  public static boolean isLocalTopic(Map<String, String> attributes) {
    String path = getPath(attributes.getOrDefault("href", ""));
    String format =
        attributes.getOrDefault(
            "format", path.substring(path.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT));
    return isLocalFile(attributes)
        && Set.of("dita", "ditamap", "xml", "markdown", "mdita", "md").contains(format);
  }

  /** As {@link #isLocalTopic}, for a file of any format. */
  public static boolean isLocalFile(Map<String, String> attributes) {
    String path = getPath(attributes.getOrDefault("href", ""));
    return !path.isEmpty()
        && !isAbsolute(path)
        && attributes.getOrDefault("scope", "local").equals("local");
  }

  /** Returns whether a map element and its descendants only supply content to other topics. */
  public static boolean isResourceOnly(String name, Map<String, String> attributes) {
    String defaultRole = name.equals("keydef") || name.equals("reltable") ? "resource-only" : "";
    return attributes.getOrDefault("processing-role", defaultRole).equals("resource-only");
  }

  /** Returns whether a map element is printed even within a resource-only one. */
  public static boolean isExplicitlyPrinted(Map<String, String> attributes) {
    return "normal".equals(attributes.get("processing-role"));
  }

  /** Returns the decoded part of {@code uri} before its fragment. */
  public static String getPath(String uri) {
    int fragmentIndex = uri.indexOf('#');
    String path = fragmentIndex < 0 ? uri : uri.substring(0, fragmentIndex);
    try {
      return URLDecoder.decode(path.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      return path; // A file name with a literal percent sign.
    }
  }

  /** Returns the first id in the fragment of {@code uri}, or the empty string. */
  public static String parseTopicId(String uri) {
    return uri.replaceFirst("^[^#]*#?", "").split("/", 2)[0];
  }

  /** Returns the last id in the fragment of {@code uri}, or the empty string. */
  public static String getTargetId(String uri) {
    int fragmentIndex = uri.indexOf('#');
    return fragmentIndex < 0
        ? ""
        : uri.substring(Math.max(fragmentIndex, uri.lastIndexOf('/')) + 1);
  }

  /** Returns the path of the file that {@code uri} names in the file {@code basePath}. */
  public static String resolvePath(String basePath, String uri) {
    String path = getPath(uri);
    return path.isEmpty() ? basePath : normalizePath(basePath + "/../" + path);
  }

  /** Returns a relative path without dot segments, which cannot leave its root directory. */
  public static String normalizePath(String path) {
    List<String> segments = new ArrayList<>();
    for (String segment : path.split("[/\\\\]", -1)) {
      if (segment.equals("..")) {
        if (!segments.isEmpty()) {
          segments.removeLast();
        }
      } else if (!segment.isEmpty() && !segment.equals(".")) {
        segments.add(segment);
      }
    }
    return String.join("/", segments);
  }

  /** Returns a URI that names the file {@code path} in the file {@code basePath}. */
  public static String createUri(String basePath, String path) {
    int directoryLength = basePath.lastIndexOf('/') + 1;
    String uri =
        path.regionMatches(0, basePath, 0, directoryLength)
            ? path.substring(directoryLength)
            : "../".repeat(basePath.split("/", -1).length - 1) + path;
    return uri.replace("%", "%25").replace(" ", "%20").replace("#", "%23");
  }
}
