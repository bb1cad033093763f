package keel.core.legacy;

import java.util.List;
import keel.core.MergeRules;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.text.Branch;
import keel.core.text.Cell;
import keel.core.text.Heads;
import keel.core.text.Patch;
import keel.core.text.Piece;
import keel.core.text.TextMerger;

/** Merges text by the rules of format 2 or 3, whose unit is a word or a quantity. */
public final class LegacyTextMerger extends TextMerger {
  private final Heads heads;
  private final SiteTable sites;
  private final MergeRules rules;

  public LegacyTextMerger(Heads heads, SiteTable sites, MergeRules rules) {
    super(heads, sites, rules);
    this.heads = heads;
    this.sites = sites;
    this.rules = rules;
  }

  public static boolean implementsRules(MergeRules rules) {
    return rules == MergeRules.FORMAT_2 || rules == MergeRules.FORMAT_3;
  }

  @Override
  protected Patch mergeCells(List<Cell> allCells, List<Branch> branches) {
    return new PatchBuilder(allCells, heads, sites, rules)
        .build(new HunkMerger(allCells, heads, sites, rules).merge(branches));
  }

  @Override
  protected boolean extendsToEndOf(Node family, Node holder) {
    return rules != MergeRules.FORMAT_2 && holder.id == family.id;
  }

  @Override
  protected boolean readsSentences() {
    return false;
  }

  @Override
  protected boolean skipsPair(Piece piece) {
    return rules != MergeRules.FORMAT_2 && super.skipsPair(piece);
  }
}
