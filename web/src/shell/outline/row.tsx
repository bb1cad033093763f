import type { ApprovalStatus } from "../../api/control-types";
import type { OutlineRow } from "../../api/types";
import { ApprovalBadge } from "../widgets/approval-badge";
import { AvatarGroup } from "../widgets/avatar";
import { Icon, type IconName } from "../widgets/icon";
import { describeType } from "../state/wording";
import { beginCommand, RENAME, submitCommand } from "./commands";
import { isMovable, type DropPosition, type OutlineEditor } from "./editor";
import { ROW_HEIGHT } from "./model";

const INDENT_WIDTH = 14;
const MAX_INDENT_DEPTH = 12;

const TYPE_ICONS = new Map<string, IconName>([
  ["table", "table"],
  ["row", "table"],
  ["procedure", "steps"],
  ["step", "steps"],
  ["warning", "warning"],
  ["caution", "warning"],
]);

interface RowProps {
  editor: OutlineEditor;
  row: OutlineRow;
  index: number;
  approval: ApprovalStatus | undefined;
  names: readonly string[];
  dropPosition: DropPosition | undefined;
}

export function getRowStyle(index: number, depth: number): Record<string, string> {
  return {
    top: `${index * ROW_HEIGHT}px`,
    "--indent": `${Math.min(MAX_INDENT_DEPTH, Math.max(0, depth - 1)) * INDENT_WIDTH}px`,
  };
}

export function Row({ editor, row, index, approval, names, dropPosition }: RowProps) {
  const { model } = editor;
  const { navigation } = model.workspace;
  const isExpandable = row.childCount > 0 && row.depth > 0;
  const prefix = row.isSection ? "Untitled " : row.type === "para" && !isExpandable ? "Empty " : "";
  const typedLabel = editor.typedLabels.value[row.labelNode ?? row.id];
  const title = (typedLabel ?? row.title) || prefix + describeType(row.type);

  function toggleRow(event: MouseEvent) {
    event.stopPropagation();
    model.runCommand(() => model.setExpanded(row.id, !model.isExpanded(row)));
  }

  return (
    <div
      id={`outline-${row.id}`}
      role="treeitem"
      class="outline-row"
      aria-label={`${row.number} ${title}${row.state === "retained" ? " (incomplete)" : ""}${row.hasConflict ? " (conflict)" : ""}`.trim()}
      aria-level={row.depth + 1}
      aria-posinset={row.siblingIndex + 1}
      aria-setsize={row.siblingCount}
      aria-expanded={row.childCount > 0 ? model.isExpanded(row) : undefined}
      aria-selected={model.selectedId.value === row.id}
      aria-current={navigation.sectionId.value === row.id ? "page" : undefined}
      data-node={row.id}
      data-section={row.isSection}
      data-drop={dropPosition}
      draggable={isMovable(row)}
      style={getRowStyle(index, row.depth)}
      onClick={() => {
        model.selectByPointer(row.id);
        model.openNode(row.id, false);
      }}
      onDblClick={() => submitCommand(editor, RENAME, beginCommand(editor, row.id))}
    >
      {row.depth > 0 && (
        <span
          class="outline-toggle"
          onClick={isExpandable ? toggleRow : undefined}
          onDblClick={(event) => event.stopPropagation()}
        >
          {isExpandable && <Icon name="chevron" />}
        </span>
      )}
      {row.number && <span class="outline-number">{row.number}</span>}
      {!row.isSection && <Icon name={TYPE_ICONS.get(row.type) ?? "text"} />}
      <span class="outline-title" title={row.title}>
        {title}
      </span>
      {row.state === "retained" && (
        <span class="badge warning" title="Deleted, but kept because something was moved into it">
          incomplete
        </span>
      )}
      {row.hasConflict && (
        <span class="badge conflicts" title="Two people wrote different words here">
          conflict
        </span>
      )}
      {approval && <ApprovalBadge item={approval} isShort />}
      <AvatarGroup names={names} limit={2} />
    </div>
  );
}
