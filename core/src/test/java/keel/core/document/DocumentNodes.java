package keel.core.document;

import keel.core.state.NodeSource;

/** Gives tests of other packages the entries of a document. */
public final class DocumentNodes {
  private DocumentNodes() {}

  public static NodeSource of(Document document) {
    return document.getNodes();
  }
}
