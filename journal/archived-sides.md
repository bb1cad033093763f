# Side text that only the history has

## Problem

Unresolved sides stayed whole in a paragraph's record, and every merge read them ([the stall](bugs/contended-paragraph-stalls.md)).
Separately, a side whose tombstones were pruned had `[…]` and could not be chosen, although the history had its text.

## Bounding the sides

| Option | Result |
| --- | --- |
| Keep the latest 64 | Built earlier. It lost text in 13 of 500 `hot_paragraph` histories. |
| Keep one side for each device | Not built: older sides would be neither shown nor listed. |
| Replace a side by the id of its entry | Not built: each peer that stores a merge writes its own copy, and a resolution must close all of them. |
| **Replace a side by a hash of its content** | Chosen. All copies have one id, and any copy in the history supplies the text. |

Above 48 open entries with equal bounds, an edit keeps 32 and replaces the rest by one entry of ids (`SideArchiver`). Such entries are merged when their sizes
are similar, so their count is logarithmic. The id uses the `baseDelta` field, which an incomplete side never had, so no codec changed.
With limits of 3 and 1 instead, 60 `hot_paragraph` histories read 142,333 sides from the history, with no violation.

Costs: the ids still grow with the sides; entries with different bounds are counted apart; exports, releases and the lists of conflicts have `[…]` for an archived side;
and choosing one types its text, instead of restoring its keys.

`keel-check` infers the applied edits from the tokens of an export, so it would report those of an archived side as lost. Reading `/conflicts/{id}/sides` after the export
was rejected, as the state moves on under load. The export takes `wholeSides=true` instead, which reads the history at the export's own snapshot. It is not the default,
as peers with one version must give equal bytes without any history. A heal therefore hashes the plain export of every peer, and parses one more with whole sides.

## Filling pruned text

A side is a range of one merged head's version. `PrunedSides` finds the heads of the merge that wrote it, and replays the edits that each covers.
It answers only if the history has every step of the paragraph, and all heads with the side's characters have the same text.

The first version compared only keys. A replay has no tree, so after a join or a move its range lacked words of the side (`traced_words` 45, `traced_characters` 9014439).
The checker found that, as it now applies its rules to the completed sides. The replayed range must now contain the known text in order.
That was not enough: `traced_characters` 200002446 (offline) replayed a join that a move had overridden, and gave "AFAF". A text that ever had a join is therefore not replayed.

In 1,500 histories each, before that check, `traced_words` completed 49 of 97 reads of such sides, and `traced_characters` 59 of 285. Of six remaining histories that were read,
four have a `[…]` that marks a join which a stale client had not seen, and hides no text. Two span paragraphs that their author had not joined.

**The shown text cannot be filled.** It is a function of the state, and peers with one version can have different parts of the history. If every side is incomplete,
the range stays blank in a listed conflict, whose sides can now be read and chosen (`numberThatTwoPruningAuthorsChangedShowsOneOfTheirVersions`).

## Exponents of format 2

An undo of format 2 removed a mark from concurrent versions too, so a side read "206" for 20⁶. The same replay now restores the marks of a side that has adjacent digits and no mark.
Edits carry no format version, so the card and a choice read the paragraph's history for every such side. That cost was not measured.
