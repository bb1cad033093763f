import { useLayoutEffect, useMemo, useRef, useState } from "preact/hooks";
import type { NodeId } from "../../api/types";
import { IconButton } from "../widgets/icon";
import { Menu } from "../widgets/menu";
import { formatShortcut } from "../widgets/shortcut";
import type { Workspace } from "../state/workspace";
import {
  beginCommand,
  INSERT_SECTION,
  OUTLINE_COMMANDS,
  submitCommand,
  type CommandStart,
} from "./commands";
import { OutlineEditor } from "./editor";
import { handleShortcut } from "./keyboard";
import { OutlineModel, ROW_HEIGHT } from "./model";
import { useApprovalStatuses } from "../widgets/approval-badge";
import { Row } from "./row";
import { TitleInput } from "./title-field";
import { insertUnsavedRows, UnsavedRow } from "./unsaved-rows";
import { findEventRow, useDrag } from "./use-drag";

const OVERSCAN_ROW_COUNT = 10;

/** Puts each person on the deepest row of their path that is not hidden by a collapsed ancestor. */
function groupNamesByRow(model: OutlineModel): Map<NodeId, string[]> {
  const namesByRow = new Map<NodeId, string[]>();
  for (const { name, path } of model.workspace.presence.people.value) {
    const node =
      path.find((id, depth) => depth > 0 && !model.expanded.value.has(id)) ?? path.at(-1)!;
    if (!namesByRow.get(node)?.push(name)) namesByRow.set(node, [name]);
  }
  return namesByRow;
}

export function Outline({ workspace }: { workspace: Workspace }) {
  const editor = useMemo(() => new OutlineEditor(new OutlineModel(workspace)), [workspace]);
  const { model } = editor;
  const tree = useRef<HTMLDivElement>(null);
  const [menu, setMenu] = useState<{ x: number; y: number; start: CommandStart } | null>(null);
  const { handlers, destination } = useDrag(editor);
  const measureViewport = () =>
    model.setViewport(tree.current!.scrollTop, tree.current!.clientHeight);
  useLayoutEffect(() => {
    const observer = new ResizeObserver(measureViewport);
    observer.observe(tree.current!);
    return () => observer.disconnect();
  }, []);
  const scrollRequest = model.scrollRequest.value;
  useLayoutEffect(() => {
    tree.current!.scrollTop = scrollRequest.top;
    measureViewport();
  }, [scrollRequest]);

  function openMenuBelow(element: Element | null) {
    const bounds = (element ?? tree.current!).getBoundingClientRect();
    setMenu({ x: bounds.left, y: bounds.bottom + 2, start: beginCommand(editor) });
  }

  function handleKey(event: KeyboardEvent) {
    const shortcut = formatShortcut(event);
    if (shortcut === "Shift+F10" || shortcut === "ContextMenu") {
      openMenuBelow(tree.current!.querySelector("[aria-selected=true]"));
    } else if (!handleShortcut(editor, event)) {
      return;
    }
    event.preventDefault();
  }

  function handleContextMenu(event: MouseEvent) {
    const row = findEventRow(model, event);
    if (event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    if (!row) return;
    model.selectByPointer(row.id);
    setMenu({ x: event.clientX, y: event.clientY, start: beginCommand(editor, row.id) });
  }

  const { start, totalCount, rows } = model.window.value;
  const unsavedSections = editor.unsavedSections.value;
  const showsUnsaved = unsavedSections.length > 0 && workspace.isSavingStalled;
  const shownRows = showsUnsaved ? insertUnsavedRows(rows, unsavedSections) : rows;
  const rowCount = totalCount + shownRows.length - rows.length;
  const { top, height } = model.viewport.value;
  const selectedRow = model.findRow(model.selectedId.value);
  const namesByRow = groupNamesByRow(model);
  const firstIndex = top / ROW_HEIGHT - OVERSCAN_ROW_COUNT;
  const lastIndex = (top + height) / ROW_HEIGHT + OVERSCAN_ROW_COUNT;
  const approvals = useApprovalStatuses(
    workspace,
    rows
      .filter(
        ({ isSection }, offset) =>
          isSection && start + offset >= firstIndex && start + offset <= lastIndex,
      )
      .map(({ id }) => id),
    // The statuses of all rows are too costly to read again after each run of typing.
    workspace.hasStalledPage.value,
  );
  return (
    <nav class="outline" aria-label="Outline">
      <header class="pane-header">
        <h2>Outline</h2>
        <IconButton
          icon="plus"
          label="New section"
          onClick={() => submitCommand(editor, INSERT_SECTION)}
        />
        <IconButton
          icon="more"
          label="Outline commands"
          onClick={(event) => openMenuBelow(event.currentTarget as Element)}
        />
      </header>
      <div
        ref={tree}
        id="outline-tree"
        class="outline-tree"
        role="tree"
        aria-label="Outline"
        aria-activedescendant={selectedRow && `outline-${selectedRow.id}`}
        tabIndex={0}
        onScroll={measureViewport}
        onKeyDown={handleKey}
        onContextMenu={handleContextMenu}
        {...handlers}
      >
        <div class="outline-rows" role="none" style={{ height: `${rowCount * ROW_HEIGHT}px` }}>
          {shownRows
            .map((row, offset) => ({ row, index: start + offset }))
            .filter(
              ({ row, index }) =>
                (index >= firstIndex && index <= lastIndex) || row === selectedRow,
            )
            .map(({ row, index }) =>
              "anchorId" in row ? (
                <UnsavedRow key={row.id} editor={editor} section={row} index={index} />
              ) : (
                <Row
                  key={row.id}
                  editor={editor}
                  row={row}
                  index={index}
                  approval={approvals.get(row.id)}
                  names={namesByRow.get(row.id) ?? []}
                  dropPosition={destination?.node === row.id ? destination.position : undefined}
                />
              ),
            )}
          <TitleInput field={editor.titleField} />
        </div>
      </div>
      {menu && (
        <Menu
          label="Outline commands"
          position={menu}
          onClose={() => {
            setMenu(null);
            if (!editor.titleField.isOpen) tree.current!.focus();
          }}
          items={OUTLINE_COMMANDS.map((command) => ({
            ...command,
            isDisabled: selectedRow !== undefined && command.isEnabled?.(selectedRow) === false,
            run: () => submitCommand(editor, command, menu.start),
          }))}
        />
      )}
    </nav>
  );
}
