/** The rows of new sections that wait for a stalled peer. */
import type { NodeId, OutlineRow } from "../../api/types";
import { NEW_SECTION_LABEL, type OutlineEditor } from "./editor";
import { getRowStyle } from "./row";

export interface UnsavedSection extends Pick<OutlineRow, "id" | "parent" | "type" | "depth"> {
  /** The row or unsaved section whose subtree this section follows or ends. */
  anchorId: NodeId;
  selectedId: NodeId;
}

/** Returns `rows` with each of `sections` whose anchor is among them. */
export function insertUnsavedRows(
  rows: readonly OutlineRow[],
  sections: readonly UnsavedSection[],
): (OutlineRow | UnsavedSection)[] {
  const merged: (OutlineRow | UnsavedSection)[] = [...rows];
  for (const section of sections) {
    const anchorIndex = merged.findIndex(({ id }) => id === section.anchorId);
    if (anchorIndex < 0) continue;
    let index = anchorIndex + 1;
    while (index < merged.length && merged[index]!.depth > merged[anchorIndex]!.depth) index++;
    merged.splice(index, 0, section);
  }
  return merged;
}

export function UnsavedRow(props: {
  editor: OutlineEditor;
  section: UnsavedSection;
  index: number;
}) {
  const { editor, section, index } = props;
  const title = editor.typedLabels.value[section.id] ?? NEW_SECTION_LABEL;
  return (
    <div
      role="treeitem"
      class="outline-row"
      aria-label={`${title} (unsaved)`}
      aria-level={section.depth + 1}
      aria-disabled
      data-section
      style={getRowStyle(index, section.depth)}
    >
      <span class="outline-toggle" />
      <span class="outline-title">{title}</span>
      <span class="badge warning">unsaved</span>
    </div>
  );
}
