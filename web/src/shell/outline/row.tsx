import { useEffect, useRef } from "preact/hooks";
import type { OutlineRow } from "../../api/types";
import { AvatarGroup } from "../widgets/avatar";
import { Icon, type IconName } from "../widgets/icon";
import { describeType } from "../wording";
import { RENAME, submitCommand } from "./commands";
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
  names: readonly string[];
  dropPosition: DropPosition | undefined;
}

export function Row({ editor, row, index, names, dropPosition }: RowProps) {
  const { model } = editor;
  const { navigation } = model.workspace;
  const isExpandable = row.childCount > 0 && row.depth > 0;
  const isRenamed = model.renamedId.value === row.id;
  const prefix = row.isSection ? "Untitled " : row.type === "para" && !isExpandable ? "Empty " : "";
  const title = row.title || prefix + describeType(row.type);

  function toggleRow(event: MouseEvent) {
    event.stopPropagation();
    model.runCommand(() => model.setExpanded(row.id, !model.isExpanded(row)));
  }

  return (
    <div
      id={`outline-${row.id}`}
      role="treeitem"
      class="outline-row"
      aria-label={`${row.number} ${title}${row.state === "retained" ? " (incomplete)" : ""}`.trim()}
      aria-level={row.depth + 1}
      aria-posinset={row.siblingIndex + 1}
      aria-setsize={row.siblingCount}
      aria-expanded={row.childCount > 0 ? model.isExpanded(row) : undefined}
      aria-selected={model.selectedId.value === row.id}
      aria-current={navigation.sectionId.value === row.id ? "page" : undefined}
      data-node={row.id}
      data-section={row.isSection}
      data-drop={dropPosition}
      draggable={isMovable(row) && !isRenamed}
      style={{
        top: `${index * ROW_HEIGHT}px`,
        "--indent": `${Math.min(MAX_INDENT_DEPTH, Math.max(0, row.depth - 1)) * INDENT_WIDTH}px`,
      }}
      onClick={() => {
        if (isRenamed) return;
        model.selectByPointer(row.id);
        model.openNode(row.id, false);
      }}
      onDblClick={() => isRenamed || submitCommand(editor, RENAME)}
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
      {isRenamed ? (
        <RenameField editor={editor} row={row} />
      ) : (
        <span class="outline-title" title={row.title}>
          {title}
        </span>
      )}
      {row.state === "retained" && (
        <span class="badge warning" title="Deleted, but kept because something was moved into it">
          incomplete
        </span>
      )}
      <AvatarGroup names={names} limit={2} />
    </div>
  );
}

function RenameField({ editor, row }: { editor: OutlineEditor; row: OutlineRow }) {
  const { model } = editor;
  const reference = useRef<HTMLInputElement>(null);
  const original = useRef<string | null>(null);
  useEffect(() => {
    const field = reference.current!;
    // A row's title may be shortened or taken from a child, so the field starts from the label.
    model.workspace.feedback.runAction(async () => {
      original.current = field.value = (await model.workspace.api.getNode(row.id)).label;
      field.focus({ preventScroll: true });
      field.select();
    });
    // Scrolling or a remote delete can remove the row without a blur event.
    return () => finishRenaming(field, true);
  }, []);

  function finishRenaming(field: HTMLInputElement, isConfirmed: boolean) {
    const label = field.value.trim();
    if (isConfirmed && original.current !== null && label !== original.current.trim()) {
      model.runCommand(() => editor.renameNode(row.id, label));
    }
    original.current = null;
    if (model.renamedId.value === row.id) model.renamedId.value = null;
  }

  function handleKey(event: KeyboardEvent) {
    event.stopPropagation();
    if (event.isComposing || (event.key !== "Enter" && event.key !== "Escape")) return;
    const field = reference.current!;
    const tree = field.closest<HTMLElement>("[role=tree]")!;
    finishRenaming(field, event.key === "Enter");
    tree.focus();
  }

  return (
    <input
      ref={reference}
      class="outline-rename"
      aria-label="Title"
      onKeyDown={handleKey}
      onBlur={(event) => finishRenaming(event.currentTarget, true)}
    />
  );
}
