import { useRef, useState } from "preact/hooks";
import type { ManualNode, NodeId, OutlineRow } from "../../api/types";
import { isMovable, type DropPosition, type OutlineEditor } from "./editor";
import type { OutlineModel } from "./model";

const EXPAND_DELAY_MILLIS = 700;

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
  const source = useRef<OutlineRow | undefined>(undefined);
  const seen = useRef<Promise<ManualNode> | undefined>(undefined);
  const hover = useRef({ node: "", startMillis: 0 });
  const [destination, setDestination] = useState<{ node: NodeId; position: DropPosition } | null>(
    null,
  );

  function findDestination(event: DragEvent) {
    const row = findEventRow(model, event);
    if (!row || !source.current) return null;
    const bounds = (event.target as Element).closest("[role=treeitem]")!.getBoundingClientRect();
    const fraction = (event.clientY - bounds.top) / bounds.height;
    const position = findDropPosition(model, source.current, row, fraction);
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
      source.current = findEventRow(model, event);
      seen.current = source.current && editor.readNode(source.current.id);
      event.dataTransfer!.effectAllowed = "move";
      event.dataTransfer!.setData("application/x-keel-node", source.current?.id ?? "");
    },
    onDragEnter: handleDragOver,
    onDragOver: handleDragOver,
    onDrop(event: DragEvent) {
      const found = findDestination(event);
      const [row, node] = [source.current, seen.current!];
      event.preventDefault();
      setDestination(null);
      if (found && row)
        model.runCommand(() => editor.dropNode(row, node, found.row, found.position));
    },
    onDragEnd() {
      source.current = undefined;
      setDestination(null);
    },
  };
  return { handlers, destination };
}
