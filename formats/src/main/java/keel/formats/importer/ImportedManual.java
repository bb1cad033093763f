package keel.formats.importer;

import java.util.List;
import keel.core.NodeContent;

/**
 * The content of an imported file.
 *
 * @param root every node, with those of the memory area
 * @param deletedIndexes the preorder indexes, within {@code root}, of the subtrees that belong in
 *     the memory area
 * @param warnings a message for each content that is left out or changed
 */
public record ImportedManual(
    NodeContent root,
    List<Integer> deletedIndexes,
    ImportedPictures pictures,
    List<String> warnings) {
  /** Creates a manual without warnings. */
  public ImportedManual(NodeContent root, List<Integer> deletedIndexes, ImportedPictures pictures) {
    this(root, deletedIndexes, pictures, List.of());
  }

  /** Creates a manual without pictures. */
  public ImportedManual(NodeContent root, List<Integer> deletedIndexes) {
    this(root, deletedIndexes, new ImportedPictures());
  }

  /** Creates a manual whose memory area is empty. */
  public ImportedManual(NodeContent root) {
    this(root, List.of());
  }
}
