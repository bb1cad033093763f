import { useRef, useState } from "preact/hooks";
import type { ManualNode, NodeId, OutlineRow } from "../../api/types";
import type { CommandBase } from "../state/command-base";
import { formatTitle } from "../state/wording";
import { isMovable, type DropPosition, type OutlineEditor } from "./editor";
import { importFiles } from "./file-import";
import type { OutlineModel } from "./model";

const EXPAND_DELAY_MILLIS = 700;

/** A file is placed like a section that is not in the manual yet. */
const FILE_SOURCE = { id: "", isSection: true };

interface Drag {
  source: OutlineRow;
  base: CommandBase;
  /** The node of `source` at the start of the drag. */
  seen: Promise<ManualNode>;
}

/** The row that the pointer last entered, with its screen position and the tree's at that time. */
interface Target {
  row: OutlineRow;
  top: number;
  scrollTop: number;
  pointer: string;
  isValid: boolean;
}

const hasFiles = (event: DragEvent) => event.dataTransfer?.types.includes("Files") === true;

export function findEventRow(model: OutlineModel, event: Event): OutlineRow | undefined {
  const element = (event.target as Element).closest<HTMLElement>("[role=treeitem]");
  return model.findRow(element?.dataset.node ?? null);
}

/** Returns where `source` would land with the pointer at `fraction` of the height of `target`. */
function findDropPosition(
  model: OutlineModel,
  source: Pick<OutlineRow, "id" | "isSection">,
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
  const lastTarget = useRef<Target | undefined>(undefined);
  const hover = useRef({ node: "", startMillis: 0 });
  const [destination, setDestination] = useState<{ node: NodeId; position: DropPosition } | null>(
    null,
  );

  function findDestination(event: DragEvent) {
    const pointedRow = findEventRow(model, event);
    const canImport = model.workspace.account.canEdit.value;
    const source = hasFiles(event) ? canImport && FILE_SOURCE : drag.current?.source;
    if (!source) return null;
    if (!pointedRow) {
      // A file that is dropped below the last row goes to the end of the manual.
      const root = model.window.value.rows.find(({ parent }) => parent === null);
      return root && hasFiles(event) ? { row: root, position: "inside" as const } : null;
    }
    const { top, height } = (event.target as Element)
      .closest("[role=treeitem]")!
      .getBoundingClientRect();
    const { scrollTop } = event.currentTarget as Element;
    const target = lastTarget.current;
    // A row that a colleague's edit shifts under the pointer is not the user's choice.
    const isUserScroll =
      scrollTop !== target?.scrollTop && scrollTop !== model.scrollRequest.value.top;
    const pointer = `${event.clientX},${event.clientY}`;
    const isHeld =
      target?.top === top && !isUserScroll && (target.isValid || target.pointer === pointer);
    const row = isHeld ? target.row : pointedRow;
    const position = findDropPosition(model, source, row, (event.clientY - top) / height);
    lastTarget.current = { row, top, scrollTop, pointer, isValid: position !== null };
    return position && { row, position };
  }

  function handleDragOver(event: DragEvent) {
    const found = findDestination(event);
    setDestination(found && { node: found.row.id, position: found.position });
    if (!found) return;
    event.preventDefault();
    // The window refuses a file that is outside the page.
    if (hasFiles(event)) event.stopPropagation();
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

  function clearDestination() {
    lastTarget.current = undefined;
    setDestination(null);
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
    // A drag that began in another program has no end event.
    onDragLeave(event: DragEvent) {
      const tree = event.currentTarget as Element;
      if (hasFiles(event) && !tree.contains(event.relatedTarget as Node | null)) clearDestination();
    },
    onDrop(event: DragEvent) {
      const found = findDestination(event);
      event.preventDefault();
      clearDestination();
      if (!found) return;
      if (hasFiles(event)) {
        const files = [...event.dataTransfer!.files];
        return model.runEditCommand(() => importFiles(editor, files, found.row, found.position));
      }
      const { source, base, seen } = drag.current!;
      base.includeDestination(source.id);
      model.runEditCommand(() => editor.dropNode(source, base, seen, found.row, found.position));
    },
    onDragEnd() {
      // The browser sends no drop event to a row that refuses it.
      const [source, target] = [drag.current?.source, lastTarget.current];
      if (source && target && !target.isValid && target.row.id !== source.id) {
        const message = `Nothing was moved: “${formatTitle(target.row)}” is inside “${formatTitle(source)}”, or cannot have it beside it.`;
        model.workspace.feedback.showNotice({ message, key: "outline-refusal" });
      }
      drag.current = undefined;
      clearDestination();
    },
  };
  return { handlers, destination };
}
