package keel.formats.importer;

import java.util.List;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/** Maps the tree that a converter has built to nodes, as if it had been read from a file. */
public final class TreeImporter {
  private TreeImporter() {}

  /** {@code root} is DocBook 5, and its pictures already have their hashes. */
  public static ImportedManual importDocBook(
      XmlNode root, ImportedPictures pictures, List<String> warnings) {
    root.setAttribute("xmlns", Vocabulary.DOCBOOK_NAMESPACE);
    root.setAttribute("xmlns:xlink", "http://www.w3.org/1999/xlink");
    root.setAttribute("version", "5.0");
    root.setAttribute(Reserved.VOCABULARY, Vocabulary.DOCBOOK5.getPublicName());
    return new ImportedManual(
        ImportScopes.bindScopes(new NodeMapper().mapElement(Vocabulary.DOCBOOK5, root)),
        List.of(),
        pictures,
        warnings);
  }
}
