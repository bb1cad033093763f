package keel.formats.word;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One part of an {@link Archive}. A relationship type is named by the last segment of its URI. */
public interface Part {
  String getFileName();

  InputStream openContent() throws IOException;

  boolean hasRelationship(String type) throws IOException;

  /** Fails if one of the parts is missing. */
  List<Part> listRelatedParts(String type) throws IOException;

  /** Returns null if the relationship is undefined, external or without a part. */
  @Nullable Part findPart(String relationshipId);

  /** Returns "" if the relationship is undefined. */
  String getTargetUri(String relationshipId);
}
