package keel.core.ot;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.Text.Piece;
import org.jspecify.annotations.Nullable;

/** Transforms and applies steps on the characters of one node; see {@link IndexedIntegrator}. */
final class TextIntegrator {
  private final SiteTable sites;
  private final @Nullable Consumer<Step> observer;

  TextIntegrator(SiteTable sites, @Nullable Consumer<Step> observer) {
    this.sites = sites;
    this.observer = observer;
  }

  /** Reports the characters that {@code node} was created with. */
  void reportInitialText(Node node) {
    for (Run run : node.text.getRuns()) {
      reportCharacters(true, node, new Piece(0, run), Run.ORIGINAL);
    }
  }

  void insertText(Node family, int[] key, String characters, long copy) {
    if (copy == Run.ORIGINAL) {
      // No concurrent key can lie between new keys, so the run stays in one piece.
      insertRun(
          family,
          new Piece(
              family.text.getRank(key, sites),
              new Run(key, characters.length(), Run.ORIGINAL_ONLY)),
          characters,
          copy);
    } else {
      restoreRun(family, new Run(key, characters.length(), new long[] {copy}), characters);
    }
  }

  void removeText(Node family, int siteIndex, int offset, int length, long copy) {
    long end = offset + (long) OrderKeys.OFFSET_STEP * length;
    for (Piece piece = family.text.findPiece(siteIndex, offset, end, sites);
        piece != null;
        piece = family.text.findPiece(siteIndex, piece.run().getEndOffset(), end, sites)) {
      Run run = piece.run();
      if (run.hasCopy(copy)) {
        reportCharacters(false, family, piece, copy);
        if (run.copies().length == 1) {
          removePiece(family, piece);
        } else {
          LongArrayList copies = new LongArrayList(run.copies());
          copies.rem(copy);
          setCopies(family, piece, copies);
        }
      }
    }
  }

  /**
   * Only a faulty peer removes half of a surrogate pair. UTF-8 stores the other half as "?", so the
   * text in memory gets that too. See journal/bugs/malformed-edit-cuts-surrogate-pair.md.
   */
  private static void removePiece(Node family, Piece piece) {
    int index = piece.index();
    Text text = family.text.replace(index, piece.run().length(), null, "");
    if (index > 0 && Character.isHighSurrogate(text.charAt(index - 1))) {
      text = replaceSurrogate(text, index - 1);
    }
    if (index < text.length() && Character.isLowSurrogate(text.charAt(index))) {
      text = replaceSurrogate(text, index);
    }
    family.text = text;
  }

  private static Text replaceSurrogate(Text text, int index) {
    return text.replace(index, 1, text.slice(index, index + 1).getRuns()[0], "?");
  }

  private void insertRun(Node family, Piece piece, String characters, long copy) {
    family.text = family.text.replace(piece.index(), 0, piece.run(), characters);
    reportCharacters(true, family, piece, copy);
  }

  /** Inserts a new copy of old characters, of which some may be present or have others between. */
  private void restoreRun(Node family, Run run, String characters) {
    long copy = run.copies()[0];
    int index = family.text.getRank(run.key(), sites);
    Piece present =
        family.text.findPiece(run.getSiteIndex(), run.getOffset(), run.getEndOffset(), sites);
    if (present != null && present.run().length() == run.length()) {
      LongArrayList copies = new LongArrayList(present.run().copies());
      copies.add(copy);
      copies.sort(sites::compareIds);
      reportCharacters(true, family, setCopies(family, present, copies), copy);
    } else if (present == null
        && index == family.text.getRank(run.getKey(run.length() - 1), sites)) {
      insertRun(family, new Piece(index, run), characters, copy);
    } else {
      int half = run.length() / 2;
      restoreRun(family, run.slice(0, half), characters.substring(0, half));
      restoreRun(family, run.slice(half, run.length()), characters.substring(half));
    }
  }

  private static Piece setCopies(Node family, Piece piece, LongArrayList copies) {
    int length = piece.run().length();
    Run run = new Run(piece.run().key(), length, copies.toLongArray());
    family.text =
        family.text.replace(
            piece.index(),
            length,
            run,
            family.text.substring(piece.index(), piece.index() + length));
    return new Piece(piece.index(), run);
  }

  /** Reports a step for each character of {@code piece}, which the text holds with {@code copy}. */
  private void reportCharacters(boolean isInsert, Node family, Piece piece, long copy) {
    if (observer == null) {
      return;
    }
    Run run = piece.run();
    int listIndex = new LongArrayList(run.copies()).indexOf(copy);
    for (Run earlier : family.text.slice(0, piece.index()).getRuns()) {
      listIndex += earlier.length() * earlier.copies().length;
    }
    for (int index = 0; index < run.length(); index++) {
      Entry character =
          new Entry.CodeUnit(copy, run.getKey(index), family.text.charAt(piece.index() + index));
      observer.accept(new Step(isInsert, family.id, listIndex, character));
      listIndex += run.copies().length - (isInsert ? 0 : 1);
    }
  }
}
