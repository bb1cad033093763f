package keel.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text of a node as a client showed it. The lengths of {@code runs} add up to its length. */
public record SeenText(String characters, List<SeenRun> runs) {
  /**
   * The identities of consecutive characters, as in {@link
   * keel.core.document.TextProvenance.CharacterRun}.
   *
   * @param family the node that was created with the characters; null if {@code site} typed them
   */
  public record SeenRun(@Nullable Id family, long site, int start, int length) {}
}
