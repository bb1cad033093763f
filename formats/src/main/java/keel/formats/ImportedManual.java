package keel.formats;

import java.util.List;
import keel.core.NodeContent;

/**
 * The content of an imported file.
 *
 * @param root every node, with those of the memory area
 * @param deletedIndexes the preorder indexes, within {@code root}, of the subtrees that belong in
 *     the memory area
 */
public record ImportedManual(
    NodeContent root, List<Integer> deletedIndexes, ImportedPictures pictures) {
  /** Creates a manual without pictures. */
  public ImportedManual(NodeContent root, List<Integer> deletedIndexes) {
    this(root, deletedIndexes, new ImportedPictures());
  }

  /** Creates a manual whose memory area is empty. */
  public ImportedManual(NodeContent root) {
    this(root, List.of());
  }
}
