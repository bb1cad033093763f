import { signal } from "@preact/signals";
import { ApiError } from "../../api/client";
import type { ManualNode, NodeId, NodeSummary, Operation, OutlineRow } from "../../api/types";
import { measureDeletion } from "../../common/deletion-size";
import { retryUntilAnswered } from "../../api/scheduling";
import type { CommandBase } from "../state/command-base";
import { formatTitle } from "../state/wording";
import { findDestination } from "./destination";
import type { OutlineModel } from "./model";
import { TitleField, type Naming } from "./title-field";
import type { UnsavedSection } from "./unsaved-rows";

export type DropPosition = "before" | "after" | "inside";

/** The siblings are the row's neighbours when the command began, if those are known. */
export type SeenRow = OutlineRow & { previousSibling?: NodeId; nextSibling?: NodeId };

export const NEW_SECTION_LABEL = "New section";

/** Only the page's table commands keep the rows and columns of a table aligned. */
const TABLE_PART_TYPES = new Set(["tgroup", "colspec", "thead", "tbody", "tfoot", "row", "entry"]);

const SUBSECTION_TYPES = new Map([
  ["set", "book"],
  ["book", "chapter"],
  ["part", "chapter"],
  ["sect1", "sect2"],
  ["sect2", "sect3"],
  ["sect3", "sect4"],
  ["sect4", "sect5"],
  ["dmodule", "levelledPara"],
  ["levelledPara", "levelledPara"],
  ["pm", "pmEntry"],
  ["pmEntry", "pmEntry"],
]);

const MODULE_NAMES = new Map([
  ["dmodule", "data module"],
  ["pm", "publication module"],
]);

export function isMovable(row: OutlineRow): boolean {
  return row.parent !== null && !TABLE_PART_TYPES.has(row.type);
}

/** Turns the outline's commands into edits. Each reads the siblings anew, just before it acts. */
export class OutlineEditor {
  readonly titleField: TitleField;
  /** A deletion selects the next row, which the user has not chosen. */
  pendingDeletionCount = 0;
  /** The labels that were typed here, until the rows show them. */
  readonly typedLabels = signal<Readonly<Record<NodeId, string | undefined>>>({});
  /** The latest stands in for the row that was selected when it was made. */
  readonly unsavedSections = signal<readonly UnsavedSection[]>([]);

  constructor(readonly model: OutlineModel) {
    this.titleField = new TitleField(model, (naming, label) => this.renameNode(naming, label));
  }

  getLabel(row: OutlineRow): string {
    return this.typedLabels.value[row.labelNode ?? row.id] ?? row.label ?? row.title;
  }

  /** Returns the node to rename, unless a plain field cannot show its title. */
  beginRename(row: OutlineRow): NodeId | undefined {
    if (!row.hasGeneratedWords) return row.id;
    this.model.workspace.feedback.showNotice({
      message: "This title has words that come from its markup. Change it on its page.",
      key: "outline-refusal",
      action: { label: "Open", run: () => this.model.openNode(row.id, true) },
    });
  }

  /** Calls `onQueued` with a temporary id as soon as the section would survive a reload. */
  async insertSection(
    selected: OutlineRow,
    base: CommandBase,
    isSubsection: boolean,
    onQueued: (node: NodeId) => void,
  ): Promise<NodeId | undefined> {
    const { workspace } = this.model;
    const { unsavedSections } = this;
    const latest = unsavedSections.value.at(-1);
    const row = latest?.selectedId === selected.id ? latest : selected;
    const isInside = isSubsection || row.parent === null;
    const moduleName = MODULE_NAMES.get(row.type);
    if (!isInside && moduleName) {
      const message = `Nothing was changed: a new ${moduleName} needs a code and a status. Import it, or add a subsection.`;
      throw new ApiError(400, "bad_request", message);
    }
    if (!isInside && !this.model.isBlocked) {
      await workspace.api.getNode(row.parent!).then(
        (parent) => requireChild(parent, selected),
        (error) => {
          if (!(error instanceof ApiError && error.isRetryable)) throw error;
        },
      );
    }
    const type = isInside ? (SUBSECTION_TYPES.get(row.type) ?? "section") : row.type;
    const children = type === "pmEntry" ? [] : [{ type: "para" }];
    const node = { type, label: NEW_SECTION_LABEL, children };
    let parent = isInside ? row.id : row.parent!;
    if (moduleName) {
      parent = await retryUntilAnswered(() =>
        findDestination(workspace.api, { type, isSection: true }, selected),
      );
    }
    const after = isInside ? undefined : row.id;
    const { id, saved } = workspace.page!.insertNode(
      parent,
      after,
      node,
      await base.formatVersion(),
    );
    workspace.page!.addUndoStep(saved.then((result) => result?.edit));
    const depth = row.depth + (isInside ? 1 : 0);
    const section = { id, parent, type, depth, anchorId: row.id, selectedId: selected.id };
    unsavedSections.value = [...unsavedSections.value, section];
    onQueued(id);
    const result = await saved;
    unsavedSections.value = unsavedSections.value.filter((other) => other !== section);
    if (!result) return undefined;
    await this.model.selectNode(result.id);
    return result.id;
  }

  /** Starts a new section at `row`, which takes along its later siblings. Returns that section. */
  async splitParent(row: OutlineRow, base: CommandBase): Promise<NodeId | undefined> {
    const { id } = await this.readParent(row);
    // The body of a DITA topic or S1000D module has no row, and there can be only one.
    if (!(await this.readLocations([id]))[0]?.hasRow) {
      const message =
        "A topic or data module cannot be split. Add a section, and move these into it.";
      this.model.workspace.feedback.showNotice({ message, key: "outline-refusal" });
      return undefined;
    }
    const [node] = await this.saveEdit(base, {
      op: "split",
      node: id,
      at: row.id,
      label: NEW_SECTION_LABEL,
    });
    await this.model.selectNode(node!);
    return node!;
  }

  async deleteNode(row: OutlineRow, base: CommandBase): Promise<void> {
    const { bases, feedback } = this.model.workspace;
    const deletion = { nodeCount: 0, wordCount: 0, unloadedRoots: [row.id] };
    const size = await measureDeletion(this.model.workspace.api, deletion);
    if (!(await this.model.workspace.confirmDeletion(size, row))) return;
    await this.readParent(row);
    await this.saveEdit(base, { op: "delete", node: row.id });
    await this.model.reloadViewport();
    await this.model.moveSelection(0);
    const restore = async () => {
      await this.saveEdit(bases.beginCommand(), { op: "restore", node: row.id });
      await this.model.selectNode(row.id);
    };
    feedback.showNotice({
      key: "outline-delete",
      message: `“${formatTitle(row)}” was moved to the memory area.`,
      action: { label: "Restore", run: () => this.model.runEditCommand(restore) },
    });
  }

  async swapWithSibling(row: SeenRow, base: CommandBase, direction: -1 | 1): Promise<void> {
    const { id, children } = await this.readParent(row);
    const neighbour = await this.findNeighbour(children, row, direction);
    requireSeenNeighbour(row, neighbour?.id, direction);
    if (!neighbour) {
      const message = "Nothing was moved: the next row belongs to another topic or module.";
      return void this.model.workspace.feedback.showNotice({ message, key: "outline-refusal" });
    }
    await this.moveNode(
      row,
      base,
      id,
      direction > 0 ? neighbour.id : (children[children.indexOf(neighbour.id) - 1] ?? null),
    );
  }

  async indentNode(row: SeenRow, base: CommandBase): Promise<void> {
    const { children } = await this.readParent(row);
    const target = await this.findNeighbour(children, row, -1);
    requireSeenNeighbour(row, target?.id, -1);
    if (target?.isSection) return this.moveInto(row, base, target);
    const message = "There is no section directly above this one to move it into.";
    this.model.workspace.feedback.showNotice({ message, key: "outline-indent" });
  }

  async outdentNode(row: OutlineRow, base: CommandBase): Promise<void> {
    const above = await this.model.findRowNode((await this.readParent(row)).id);
    const destination = (await this.readNode(above)).parent;
    if (destination !== null) await this.moveNode(row, base, destination, above);
  }

  async moveToPickedSection(row: OutlineRow, base: CommandBase): Promise<void> {
    const title = `Move “${formatTitle(row)}” into`;
    const seen = this.readNode(row.id);
    const target = await this.model.workspace.feedback.pickNode(title, true);
    if (!target) return;
    base.includeDestination(row.id);
    const confirmed = await this.confirmContent(row, base, await seen);
    if (confirmed) await this.moveInto(row, confirmed, target);
  }

  /** `seen` is the node of `row` at the start of the drag. */
  async dropNode(
    row: OutlineRow,
    startBase: CommandBase,
    seen: Promise<ManualNode>,
    target: OutlineRow,
    position: DropPosition,
  ): Promise<void> {
    const base = await this.confirmContent(row, startBase, await seen);
    if (!base) return;
    if (position === "inside") return this.moveInto(row, base, target);
    const { id, children } = await this.readParent(target);
    const others = children.filter((child) => child !== row.id);
    const after = position === "after" ? target.id : others[others.indexOf(target.id) - 1];
    await this.moveNode(row, base, id, after ?? null);
  }

  /** The outline shares the page's undo history. `changeCount` is the page's at the key. */
  async revertStep(direction: "undo" | "redo", changeCount: number): Promise<void> {
    const page = this.model.workspace.page!;
    page.revertStep(direction, changeCount);
    await page.waitUntilSaved();
    await this.model.reloadViewport();
  }

  /**
   * Returns the base with which `row` may move. If its end has been split off since `seen`, asks
   * the user, whose confirmation begins the command again.
   */
  private async confirmContent(
    row: OutlineRow,
    base: CommandBase,
    seen: ManualNode,
  ): Promise<CommandBase | undefined> {
    const { bases, feedback } = this.model.workspace;
    const lastChild = seen.children.at(-1);
    if (lastChild === undefined || (await this.readNode(lastChild)).parent === row.id) return base;
    const laterBase = bases.beginCommand(row.id);
    const isConfirmed = await feedback.requestConfirmation({
      title: "Move only the rest?",
      message: `Someone has just split “${formatTitle(row)}”, or moved its last part out. That part would stay where it is.`,
      confirmLabel: "Move the rest",
    });
    if (!isConfirmed) return undefined;
    laterBase.includeDestination(row.id);
    return laterBase;
  }

  private async moveInto(row: OutlineRow, base: CommandBase, target: NodeSummary): Promise<void> {
    const { api } = this.model.workspace;
    await this.moveNode(
      row,
      base,
      await retryUntilAnswered(() => findDestination(api, row, target)),
    );
  }

  private async moveNode(
    row: OutlineRow,
    base: CommandBase,
    parent: NodeId,
    after?: NodeId | null,
  ): Promise<void> {
    const current = await this.readNode(row.id);
    // `row` was outdated when the command began, so `base` covers a move that the user never saw.
    if (current.parent !== row.parent && !base.isSubjectChanged) throw createMovedError(row);
    const isConfirmed =
      current.state === "live" ||
      (await this.model.workspace.feedback.requestConfirmation({
        title: "Restore and move?",
        message: `“${formatTitle(row)}” was deleted. Moving it brings back all of its deleted content.`,
        confirmLabel: "Restore and move",
      }));
    if (!isConfirmed || !(await this.model.workspace.confirmDestination(parent))) return;
    await this.saveEdit(base, { op: "move", node: row.id, parent, after });
    await this.model.selectNode(row.id);
  }

  /** Queues the title at once: the commands before it may be waiting for the peer. */
  private renameNode(naming: Naming, label: string): void {
    const { model, typedLabels } = this;
    const saved = naming.node.then((id) => {
      if (id === null) return undefined;
      typedLabels.value = { ...typedLabels.value, [id]: label };
      const page = model.workspace.page!;
      const edit = page.renameNode(id, label, naming.original);
      page.addUndoStep(edit);
      return edit;
    });
    model.runCommand(async () => {
      await saved;
      await model.reloadViewport();
      const id = (await naming.node) ?? "";
      const { [id]: typed, ...others } = typedLabels.value;
      if (typed === label) typedLabels.value = others;
    });
  }

  /** Returns the nearest of `siblings` in `direction` that has a row, which a comment has not. */
  private async findNeighbour(siblings: NodeId[], row: OutlineRow, direction: -1 | 1) {
    for (let index = siblings.indexOf(row.id) + direction; siblings[index]; index += direction) {
      const [sibling] = await this.readLocations([siblings[index]!]);
      if (sibling?.hasRow) return sibling;
    }
  }

  private readLocations(nodes: NodeId[]) {
    return retryUntilAnswered(() => this.model.workspace.api.getLocations(nodes));
  }

  readNode(node: NodeId): Promise<ManualNode> {
    return retryUntilAnswered(() => this.model.workspace.api.getNode(node));
  }

  async readParent(row: OutlineRow): Promise<ManualNode> {
    return requireChild(await this.readNode(row.parent!), row);
  }

  /** Returns the created nodes. */
  private async saveEdit(base: CommandBase, operation: Operation): Promise<NodeId[]> {
    return (await this.model.workspace.submitEdit(base, [operation])).created;
  }
}

/** Throws if `row` has left the `parent` that the user saw, so that it has other neighbours. */
function requireChild(parent: ManualNode, row: OutlineRow): ManualNode {
  if (parent.state !== "deleted" && parent.children.includes(row.id)) return parent;
  throw createMovedError(row);
}

/** Throws if the user saw another row than `neighbour` beside `row` in `direction`. */
function requireSeenNeighbour(
  row: SeenRow,
  neighbour: NodeId | undefined,
  direction: -1 | 1,
): void {
  const [seen, side] = direction < 0 ? [row.previousSibling, "above"] : [row.nextSibling, "below"];
  if (seen === undefined || seen === neighbour) return;
  const message = `Nothing was changed: someone has changed which section is ${side} “${formatTitle(row)}”.`;
  throw new ApiError(409, "moved", message);
}

function createMovedError(row: OutlineRow): ApiError {
  const message = `Nothing was changed: someone has moved or deleted “${formatTitle(row)}”.`;
  return new ApiError(409, "moved", message);
}
