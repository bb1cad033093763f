package keel.formats.importer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.TreeCollector;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * The S1000D modules beside a publication, and in its subdirectories if they have a standard file
 * name. A module is known by the identification in its content, since a file may have any name.
 */
final class ModuleCatalog {
  private static final int MAX_DIRECTORY_DEPTH = 3;

  /** Ends the reading of a file whose identification is complete, or that is no module. */
  private static final class StopException extends IOException {}

  /** A {@code dmIdent}, or the like in a reference. All but the code may be empty. */
  record Identity(String code, String extension, String issue, String language) {
    /** Returns null if {@code element} holds no code. */
    static @Nullable Identity readElement(XmlNode element) {
      XmlNode code =
          element.findFirst(node -> node.name.equals("dmCode") || node.name.equals("pmCode"));
      return code == null
          ? null
          : new Identity(
              ModuleCodes.formatCode(code.name, code.attributes),
              joinValues(element, "identExtension", "extensionProducer", "extensionCode"),
              joinValues(element, "issueInfo", "issueNumber", "inWork"),
              joinValues(element, "language", "languageIsoCode", "countryIsoCode"));
    }

    private static String joinValues(XmlNode parent, String name, String first, String second) {
      XmlNode element = parent.findFirst(node -> node.name.equals(name));
      return element == null
          ? ""
          : element.attributes.get(first) + "-" + element.attributes.get(second);
    }
  }

  private record Module(Identity identity, Path file) {}

  private final Map<String, List<Module>> modulesByCode = new HashMap<>();
  private String defaultLanguage = "";

  ModuleCatalog(SourceTree sources, Path publication) throws IOException {
    Path directory = Objects.requireNonNull(publication.getParent());
    for (Path file : sources.listFiles(directory, MAX_DIRECTORY_DEPTH)) {
      String name = file.getFileName().toString().toUpperCase(Locale.ROOT);
      boolean hasStandardName = name.matches("[DP]M[CE]-.*");
      Identity identity =
          name.endsWith(".XML") && (hasStandardName || directory.equals(file.getParent()))
              ? readIdentity(sources, file, hasStandardName)
              : null;
      if (identity != null) {
        modulesByCode
            .computeIfAbsent(identity.code, _ -> new ArrayList<>())
            .add(new Module(identity, file));
        defaultLanguage = file.equals(publication) ? identity.language : defaultLanguage;
      }
    }
  }

  /**
   * Returns the newest issue that {@code reference} admits, preferably in the publication's
   * language and country. Throws if different files fit equally well.
   */
  @Nullable Path findFile(Identity reference) throws IOException {
    List<Module> candidates = modulesByCode.getOrDefault(reference.code, List.of());
    List<String> extensions =
        candidates.stream().map(module -> module.identity.extension).distinct().toList();
    boolean admitsAny = reference.extension.isEmpty() && !extensions.contains("");
    if (admitsAny && extensions.size() > 1) {
      throw new SourceTree.UnavailableException(
          "has the variants " + extensions + ", and the reference has no identExtension", false);
    }
    List<Module> admitted =
        candidates.stream()
            .filter(module -> admitsAny || reference.extension.equals(module.identity.extension))
            .filter(
                module ->
                    reference.issue.isEmpty() || reference.issue.equals(module.identity.issue))
            .filter(
                module ->
                    reference.language.isEmpty()
                        || reference.language.equalsIgnoreCase(module.identity.language))
            .toList();
    List<Module> preferred = listMaxima(admitted, Comparator.comparingInt(this::rankLanguage));
    List<String> languages =
        preferred.stream()
            .map(module -> module.identity.language.toLowerCase(Locale.ROOT))
            .distinct()
            .toList();
    if (languages.size() > 1) {
      throw new SourceTree.UnavailableException(
          "has the languages "
              + languages
              + ", and neither the reference nor the publication selects one",
          false);
    }
    List<Module> newest =
        listMaxima(preferred, Comparator.comparing(module -> module.identity.issue));
    for (Module other : newest) {
      if (Files.mismatch(newest.getFirst().file, other.file) >= 0) {
        throw new SourceTree.UnavailableException(
            "is in two different files, \"%s\" and \"%s\"; remove one"
                .formatted(newest.getFirst().file, other.file),
            false);
      }
    }
    return newest.isEmpty() ? null : newest.getFirst().file;
  }

  private int rankLanguage(Module module) {
    String language = module.identity.language;
    return language.equalsIgnoreCase(defaultLanguage)
        ? 2
        : language.split("-", 2)[0].equalsIgnoreCase(defaultLanguage.split("-", 2)[0]) ? 1 : 0;
  }

  private static List<Module> listMaxima(List<Module> modules, Comparator<Module> order) {
    return modules.stream()
        .filter(module -> order.compare(module, Collections.max(modules, order)) == 0)
        .toList();
  }

  /** A malformed file is an error only if its name says that it is a module. */
  private static @Nullable Identity readIdentity(
      SourceTree sources, Path file, boolean hasStandardName) throws IOException {
    IdentityReader handler = new IdentityReader();
    SourceTree probe = sources.createProbe();
    try {
      new DocumentReader(probe, new Includes(), file).readDocument(probe.openFile(file), handler);
    } catch (StopException e) {
      return handler.identity;
    } catch (ImportException e) {
      if (hasStandardName) {
        throw e;
      }
    }
    return null;
  }

  private static final class IdentityReader implements XmlHandler {
    private final TreeCollector collector = new TreeCollector();
    private final Deque<XmlNode> openElements = new ArrayDeque<>();
    @Nullable Identity identity;

    @Override
    public void startElement(XmlNode element) throws StopException {
      if (openElements.isEmpty() && !element.name.matches("dmodule|pm")) {
        throw new StopException();
      }
      collector.startElement(element);
      openElements.push(element);
    }

    @Override
    public void endElement() throws StopException {
      collector.endElement();
      XmlNode element = openElements.pop();
      if (ModuleCodes.IDENTS.contains(element.name)) {
        identity = Identity.readElement(element);
        throw new StopException();
      }
    }

    @Override
    public void addLeaf(XmlNode leaf) {}
  }
}
