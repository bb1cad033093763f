/** Connects the browser's clipboard to the commands, and remembers the latest cut. */
import { createRandomKey } from "../../api/client";
import type { EditEvent, EditReply, NodeId } from "../../api/types";
import {
  getStoredId,
  isOnPage,
  listPath,
  type PageModel,
  type PageNode,
} from "../model/page-model";
import { embedPictures } from "../pictures/element";
import type { PagePictures } from "./page-pictures";
import { findDeletionVersion, mergeVersions } from "../sync/base-version";
import { applyAliases, isLocalId, listCreatedIds } from "../sync/intents";
import type { Aliases, Intent } from "../sync/intents";
import type { PageSession } from "../sync/session";
import type { Editor } from "../view/editor";
import { countFiles, createContent, listMarkIds, omitMarkIds, type CopiedNode } from "./content";
import { copySelection, copySubtree, cutSelection } from "./copy";
import { hasRemovedText, parseHtml } from "./html-parser";
import { formatListingText } from "./listing-text";
import { pasteContent } from "./paste";
import { hasScripts } from "../model/scripts";
import { serializeCells, serializeSelection } from "./serialize";

const NODES_MEDIA_TYPE = "application/x-keel-nodes+json";
const CUT_MEDIA_TYPE = "application/x-keel-cut";

/** The latest cut. While its nodes are deleted a paste moves them, and otherwise it copies them. */
interface Cut {
  key: string;
  nodes: CopiedNode[];
  deleted: PageNode[];
  /** The nodes whose text was cut. A phrase keeps its XML id unless one of them has that id. */
  origins?: { node: NodeId }[];
  /** Covers `deleted`, which no later page does, and its deletion once that is saved. */
  baseVersion?: string;
}

/** A cut of whole nodes that this tab made or pasted. An undo or redo can delete them again. */
interface CutRecord {
  cut: Cut;
  /** The undo group of the cut, if this tab made it. */
  cutGroup?: string;
  /** The undo group of the paste that ended the cut. */
  pasteGroup?: string;
  /** Those groups, and the groups of their undos and redos. */
  groups: Set<string>;
  /** Whether the latest of those has undone the paste or redone the cut. */
  isDeletedAgain: boolean;
  /** The group of that undo or redo, until the peer has saved it. */
  unsavedGroup?: string;
  /** The saved edits of `groups`. */
  ownEdits: Set<string>;
  /** The edits that have made a cut node live. An own edit's event can precede its reply. */
  restoringEdits: Set<string>;
}

const UNSAVED_CUT_MESSAGE =
  "An earlier change of the cut text was not saved yet, so it was copied: its history and the references to it stay with the deleted original.";

export class PageClipboard {
  private cut: Cut | null = null;
  /** The latest cut that this tab pasted. Its `origins` include the target of each paste. */
  private pastedCut: Cut | null = null;
  private record: CutRecord | null = null;

  /** All tabs share the cut, under `storageKey`. */
  constructor(
    sheet: HTMLElement,
    private readonly editor: Editor,
    private readonly session: PageSession,
    private readonly pictures: PagePictures,
    private readonly storageKey: string,
  ) {
    sheet.addEventListener("paste", (event) => this.handlePaste(event), { capture: true });
    for (const type of ["copy", "cut"] as const) {
      sheet.addEventListener(type, (event) => this.handleCopy(event), { capture: true });
    }
    const loadCut = () =>
      (this.cut = JSON.parse(localStorage.getItem(storageKey) ?? "null") as Cut | null);
    addEventListener("storage", ({ key }) => key === storageKey && loadCut());
    loadCut();
  }

  /** An undo, or anyone's restore, ends the cut. */
  handleEdit({ edit, changes }: EditEvent): void {
    const isRestored = ({ deleted }: Cut) =>
      changes.some(({ op, node }) => op === "insert" && deleted.some(({ id }) => id === node));
    if (this.cut && isRestored(this.cut)) this.setCut(null);
    if (this.record && isRestored(this.record.cut)) this.record.restoringEdits.add(edit);
  }

  /** A restore may be among the missed events. */
  handleReset(): void {
    if (this.record?.isDeletedAgain) this.record = null;
  }

  /** The undo of a cut that was never sent has no event. */
  handleWithdrawal(model: PageModel, intents: readonly Intent[]): void {
    this.omitRemainingIds(model);
    const isCutNode = (node: NodeId) => this.cut?.deleted.some(({ id }) => id === node);
    const isCut = (intent: Intent) =>
      intent.kind === "operation" &&
      intent.operation.op === "delete" &&
      isCutNode(intent.operation.node);
    if (intents.some(isCut)) this.setCut(null);
  }

  handleRevert(direction: "undo" | "redo", actionGroup: string, group: string): void {
    const { record } = this;
    if (!record || (actionGroup !== record.cutGroup && actionGroup !== record.pasteGroup)) return;
    record.isDeletedAgain = direction === (actionGroup === record.cutGroup ? "redo" : "undo");
    record.groups.add(group);
    record.unsavedGroup = this.isQueued(group) ? group : undefined;
  }

  private isQueued(group: string): boolean {
    return this.session.queue.intents.some((intent) => intent.group === group);
  }

  /** The event of an undo is lost if the event stream has not yet reconnected. `reply` answers `saved`. */
  handleRead(model: PageModel, saved: readonly Intent[], reply: EditReply | null): void {
    const { record } = this;
    if (reply && record?.groups.has(saved[0]!.group)) {
      record.cut.baseVersion &&= mergeVersions([record.cut.baseVersion, `+${reply.edit}`]);
      record.ownEdits.add(reply.edit);
      if (record.unsavedGroup === saved[0]!.group) record.unsavedGroup = undefined;
      if (reply.skipped?.length) this.record = null;
    }
    if (saved[0]?.kind === "undo") this.omitRemainingIds(model);
    const isRestored = ({ id }: PageNode) => isOnPage(model, id);
    if (saved[0]?.kind === "undo" && this.cut?.deleted.some(isRestored)) this.setCut(null);
    const { cut } = this;
    const version = cut?.baseVersion && findDeletionVersion(cut.deleted, saved);
    if (version) this.setCut({ ...cut, baseVersion: mergeVersions([cut.baseVersion!, version]) });
  }

  applyAliases(aliases: Aliases): void {
    if (this.pastedCut) applyAliases(this.pastedCut.origins, aliases);
    if (this.record && aliases.size > 0) applyAliases(this.record.cut, aliases);
    const isUnsaved = ({ id, runs }: PageNode) =>
      isLocalId(id) || runs.some(({ source }) => isLocalId(source));
    const hasUnsavedOrigin = this.cut?.origins?.some(({ node }) => isLocalId(node));
    const hasUnsavedCaret = isLocalId(this.cut?.nodes[0]?.cutOrigin?.caret.node ?? "");
    if (!hasUnsavedOrigin && !hasUnsavedCaret && !this.cut?.deleted.some(isUnsaved)) return;
    applyAliases(this.cut, aliases);
    this.setCut(this.cut);
  }

  /** A phrase that was cut only in part, or was restored or retyped since, keeps its XML id. */
  private omitRemainingIds(model: PageModel): void {
    const { cut } = this;
    const origins = new Set(cut?.origins?.map(({ node }) => node));
    const usedIds = collectMarkIds(model, ({ id }) => origins.has(id));
    if (cut && usedIds.size > 0) this.setCut({ ...cut, nodes: omitMarkIds(cut.nodes, usedIds) });
  }

  private handlePaste(event: ClipboardEvent): void {
    // The event's data is readable only now, and the command may run later.
    const data = event.clipboardData!;
    const json = data.getData(NODES_MEDIA_TYPE);
    const html = data.getData("text/html");
    const nodes = json ? omitMarkIds(JSON.parse(json) as CopiedNode[]) : parseHtml(html);
    const [text, cutKey] = [data.getData("text/plain"), data.getData(CUT_MEDIA_TYPE)];
    event.preventDefault();
    event.stopPropagation(); // ProseMirror would parse the HTML once more.
    this.editor.flushInput();
    this.editor.leaveSelectedStub();
    if (!json && nodes.length === 0 && hasRemovedText(html)) {
      return this.pictures.showWarning(
        "Nothing was pasted: all of that text is struck out or hidden.",
      );
    }
    if (!json && this.pastePictures(nodes, html, text, [...data.files])) return;
    this.editor.runCommand((draft) => {
      const isResumed = this.resumeCut(cutKey);
      this.omitRemainingIds(draft.model);
      const cut = this.cut?.key === cutKey ? this.cut : null;
      const absent = cut?.deleted.filter(({ id }) => !isOnPage(draft.model, id)) ?? [];
      const deleted = listMovableNodes(absent, this.session.queue.intents);
      const movedIds = new Set(deleted.map(({ id }) => id));
      const copiesStoredNode = (
        isResumed && this.session.isUndoPending ? cut!.deleted : absent
      ).some(({ id }) => !isLocalId(id) && !movedIds.has(id));
      // Another DITA topic may have a phrase of its own with the same id.
      const findSection = ({ id }: PageNode) =>
        listPath(draft.model, id).find((node) => node.isSection);
      const isInTarget = (node: PageNode) => findSection(node) === findSection(draft.node);
      const source = cut ?? this.findPastedCut(draft.model, cutKey);
      const pasted = source
        ? omitMarkIds(
            source.nodes,
            collectMarkIds(draft.model, (node) => !cut || isInTarget(node)),
          )
        : nodes;
      const origins = source?.origins && [...source.origins, { node: draft.node.id }];
      if (deleted.length > 0) this.session.baseVersions.addVersion(cut!.baseVersion);
      const content = createContent(pasted, text);
      // The plain text of another program has struck-out words, and 103 for 10³.
      if (!json && (hasRemovedText(html) || nodes.some(hasScripts)))
        content.text = formatListingText(content.nodes);
      pasteContent(draft, content, deleted);
      if (source && draft.hasChanges) this.pastedCut = { ...source, deleted: [], origins };
      if (!cut || !draft.hasChanges) return;
      if (copiesStoredNode) draft.refusal ??= UNSAVED_CUT_MESSAGE;
      this.recordCut(cut, "pasteGroup");
      this.setCut(null);
    });
  }

  /**
   * Makes the cut `key` the latest again if an undo or redo has deleted its nodes again, and only
   * this tab's own paste, undo or redo has ever restored them.
   */
  private resumeCut(key: string): boolean {
    const { record } = this;
    if (record?.cut.key !== key || !record.isDeletedAgain) return false;
    const isRefused = record.unsavedGroup !== undefined && !this.isQueued(record.unsavedGroup);
    if (isRefused || [...record.restoringEdits].some((edit) => !record.ownEdits.has(edit)))
      return false;
    this.setCut(structuredClone(record.cut));
    return true;
  }

  /** Call it after the intents of the cut or its paste have been queued. */
  private recordCut(cut: Cut, action: "cutGroup" | "pasteGroup"): void {
    const group = this.session.queue.intents.at(-1)?.group;
    if (cut.deleted.length === 0 || group === undefined) return;
    const previous = this.record?.cut.key === cut.key ? this.record : undefined;
    this.record = {
      ownEdits: new Set(),
      restoringEdits: new Set(),
      ...previous,
      [action]: group,
      cut: structuredClone(cut),
      groups: new Set(previous?.groups).add(group),
      isDeletedAgain: false,
    };
  }

  /** An undone paste frees its XML ids. `model` can show that only if it has all `origins`. */
  private findPastedCut(model: PageModel, key: string): Cut | null {
    const cut = this.pastedCut;
    return cut?.key === key && cut.origins?.every(({ node }) => isOnPage(model, node)) ? cut : null;
  }

  /** Returns false if another program's content has no picture that can be stored. */
  private pastePictures(nodes: CopiedNode[], html: string, text: string, files: File[]): boolean {
    // Beside copied text or cells, a file is only a rendering of them.
    if (files.length > 0 && nodes.every(({ file }) => file)) {
      this.pictures.insertFiles(files);
      return true;
    }
    const fileCount = countFiles(nodes);
    // Word writes a picture as VML, as an `img`, or as both.
    if (
      [/<img\s/gi, /<v:imagedata\s/gi].some((tag) => (html.match(tag) ?? []).length > fileCount)
    ) {
      this.pictures.showWarning(
        "Some pictures did not come with the pasted text. Copy each by itself, or drop its file on the page.",
      );
    }
    if (fileCount > 0) void this.pictures.insertNodes(nodes, text);
    return fileCount > 0;
  }

  private copyPicture(event: ClipboardEvent, picture: PageNode): void {
    const { view } = this.editor;
    const { dom } = view.serializeForClipboard(view.state.selection.content());
    const subtree = this.pictures.listSubtree(picture);
    const nodes = [copySubtree(picture, subtree)];
    event.preventDefault();
    event.stopPropagation();
    if (event.type === "cut") this.pictures.deletePicture(picture);
    this.writeData(event.clipboardData!, dom, "", nodes, event.type === "cut" ? subtree : []);
    if (event.type === "cut" && !isOnPage(this.session.model, picture.id))
      this.recordCut(this.cut!, "cutGroup");
  }

  private handleCopy(event: ClipboardEvent): void {
    const data = event.clipboardData!;
    this.editor.flushInput();
    this.editor.deferredInput.runAll();
    if (this.editor.deferredInput.isBlockedByTable) return this.refuseCopy(event);
    const picture = this.pictures.findSelectedPicture();
    if (picture) return this.copyPicture(event, picture);
    this.editor.runCommandOnShownText((draft) => {
      if (draft.isCollapsed && !draft.hasUnloadedEnd) return false;
      event.preventDefault();
      event.stopPropagation();
      if (draft.hasUnloadedEnd) return void draft.requireChosenSelection();
      const { rectangle, ranges } = draft.getExtent();
      const { dom, text } = rectangle
        ? serializeCells(this.editor, draft.model, rectangle.cells)
        : serializeSelection(this.editor, draft.model);
      const cut = event.type === "cut" ? cutSelection(draft) : undefined;
      const nodes = event.type === "cut" ? cut?.nodes : copySelection(draft);
      if (!nodes) return;
      const origins = cut && ranges.map(({ node }) => ({ node }));
      this.writeData(data, dom, text, nodes, cut?.deleted ?? [], origins);
      if (cut) this.omitRemainingIds(draft.model);
      if (cut?.deleted.length) this.recordCut(this.cut!, "cutGroup");
    });
  }

  /** The clipboard is writable only during `event`, before the waiting keys have moved the selection. */
  private refuseCopy(event: ClipboardEvent): void {
    event.preventDefault();
    event.stopPropagation();
    // A paste that follows must not insert an earlier copy.
    event.clipboardData!.setData("text/plain", "");
    this.editor.runCommandOnShownText((draft) => {
      draft.refusal = "Nothing was cut or copied: your earlier keys wait for the table command.";
    });
  }

  private writeData(
    data: DataTransfer,
    dom: HTMLElement,
    text: string,
    nodes: CopiedNode[],
    deleted: PageNode[],
    origins?: Cut["origins"],
  ): void {
    embedPictures(dom, this.pictures.loader);
    data.setData("text/html", dom.getHTML());
    data.setData("text/plain", text);
    data.setData(NODES_MEDIA_TYPE, JSON.stringify(nodes));
    const movesIds = origins && nodes.flatMap(listMarkIds).length > 0;
    if (deleted.length === 0 && !movesIds) return;
    const baseVersion = findDeletionVersion(deleted, this.session.queue.intents);
    this.setCut(structuredClone({ nodes, deleted, origins, baseVersion, key: createRandomKey() }));
    data.setData(CUT_MEDIA_TYPE, this.cut!.key);
  }

  private setCut(cut: Cut | null): void {
    this.cut = cut;
    try {
      localStorage.setItem(this.storageKey, JSON.stringify(cut));
    } catch {
      localStorage.removeItem(this.storageKey); // The storage is full, so only this tab has the cut.
    }
  }
}

/**
 * Returns the subtrees of `deleted` whose root a move can name. Only the tab that has queued the
 * creation of a node learns its id, so any other root must be stored, or be created by `queued`.
 */
function listMovableNodes(deleted: PageNode[], queued: readonly Intent[]): PageNode[] {
  const createdIds = new Set(queued.flatMap(listCreatedIds));
  const parents = new Map(deleted.map(({ id, parent }) => [id, parent!]));
  return deleted.filter(({ id }) => {
    let root = id;
    while (parents.has(parents.get(root)!)) root = parents.get(root)!;
    return !isLocalId(root) || createdIds.has(getStoredId(root));
  });
}

/** Returns the XML ids of the phrases in the page's live nodes that satisfy `predicate`. */
function collectMarkIds(model: PageModel, predicate: (node: PageNode) => boolean): Set<string> {
  const nodes = [...model.nodes.values()].filter(
    (node) => predicate(node) && isOnPage(model, node.id),
  );
  return new Set(nodes.flatMap(({ marks }) => listMarkIds({ marks })));
}
