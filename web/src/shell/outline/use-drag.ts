import { useRef, useState } from "preact/hooks";
import type { ManualNode, NodeId, OutlineRow } from "../../api/types";
import type { CommandBase } from "../state/command-base";
import { isMovable, type DropPosition, type OutlineEditor } from "./editor";
import type { OutlineModel } from "./model";

const EXPAND_DELAY_MILLIS = 700;

interface Drag {
  source: OutlineRow;
  base: CommandBase;
  /** The node of `source` at the start of the drag. */
  seen: Promise<ManualNode>;
  /** The row that the pointer last entered, with its screen position and the tree's at that time. */
  target?: { row: OutlineRow; top: number; scrollTop: number; pointer: string; isValid: boolean };
}

export function findEventRow(model: OutlineModel, event: Event): OutlineRow | undefined {
  const element = (event.target as Element).closest<HTMLElement>("[role=treeitem]");
  return model.findRow(element?.dataset.node ?? null);
}

/** Returns where `source` would land with the pointer at `fraction` of the height of `target`. */
function findDropPosition(
  model: OutlineModel,
  source: OutlineRow,
  target: OutlineRow,
  fraction: number,
): DropPosition | null {
  for (let row: OutlineRow | undefined = target; row; row = model.findRow(row.parent)) {
    if (row.id === source.id) return null;
  }
  if (target.parent === null) return "inside";
  if (!isMovable(target)) return null;
  if (source.isSection && model.findRow(target.parent)?.isSection === false) return null;
  if (!target.isSection) return fraction < 0.5 ? "before" : "after";
  if (fraction < 0.25) return "before";
  // Below an expanded row come its children, so a line there would not mean "after".
  return fraction > 0.75 && !model.isExpanded(target) ? "after" : "inside";
}

/** Drag and drop for the tree: the event handlers, and the row to mark as the destination. */
export function useDrag(editor: OutlineEditor) {
  const { model } = editor;
  const drag = useRef<Drag | undefined>(undefined);
  const hover = useRef({ node: "", startMillis: 0 });
  const [destination, setDestination] = useState<{ node: NodeId; position: DropPosition } | null>(
    null,
  );

  function findDestination(event: DragEvent) {
    const pointedRow = findEventRow(model, event);
    if (!pointedRow || !drag.current) return null;
    const { top, height } = (event.target as Element)
      .closest("[role=treeitem]")!
      .getBoundingClientRect();
    const { scrollTop } = event.currentTarget as Element;
    const { source, target } = drag.current;
    // A row that a colleague's edit shifts under the pointer is not the user's choice.
    const isUserScroll =
      scrollTop !== target?.scrollTop && scrollTop !== model.scrollRequest.value.top;
    const pointer = `${event.clientX},${event.clientY}`;
    const isHeld =
      target?.top === top && !isUserScroll && (target.isValid || target.pointer === pointer);
    const row = isHeld ? target.row : pointedRow;
    const position = findDropPosition(model, source, row, (event.clientY - top) / height);
    drag.current.target = { row, top, scrollTop, pointer, isValid: position !== null };
    return position && { row, position };
  }

  function handleDragOver(event: DragEvent) {
    const found = findDestination(event);
    setDestination(found && { node: found.row.id, position: found.position });
    if (!found) return;
    event.preventDefault();
    const { row, position } = found;
    if (hover.current.node !== row.id || position !== "inside") {
      hover.current = { node: row.id, startMillis: event.timeStamp };
    } else if (
      event.timeStamp - hover.current.startMillis > EXPAND_DELAY_MILLIS &&
      !model.isExpanded(row)
    ) {
      model.runCommand(() => model.setExpanded(row.id, true));
    }
  }

  const handlers = {
    onDragStart(event: DragEvent) {
      const source = findEventRow(model, event);
      drag.current = source && {
        source,
        base: model.workspace.bases.beginCommand(source.id),
        seen: editor.readNode(source.id),
      };
      event.dataTransfer!.effectAllowed = "move";
      event.dataTransfer!.setData("application/x-keel-node", source?.id ?? "");
    },
    onDragEnter: handleDragOver,
    onDragOver: handleDragOver,
    onDrop(event: DragEvent) {
      const found = findDestination(event);
      event.preventDefault();
      setDestination(null);
      if (!found) return;
      const { source, base, seen } = drag.current!;
      base.includeDestination(source.id);
      model.runCommand(() => editor.dropNode(source, base, seen, found.row, found.position));
    },
    onDragEnd() {
      drag.current = undefined;
      setDestination(null);
    },
  };
  return { handlers, destination };
}
