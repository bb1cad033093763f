/** Adds, replaces and deletes the pictures of the page. */
import { NodeSelection, Selection } from "prosemirror-state";
import type { NodeId } from "../../api/types";
import type { PageHost } from "../../common/page-contract";
import { createContent, type CopiedNode } from "./content";
import { pasteContent } from "./paste";
import type { Command } from "../commands/draft";
import { isInside, listPath, type PageNode } from "../model/page-model";
import type { PageSession } from "../sync/session";
import type { Editor } from "../view/editor";
import type { DomAttributes } from "../view/schema";
import { definePictureElement } from "../pictures/element";
import { PictureLoader } from "../pictures/loader";
import { MEDIA_TYPES, uploadPicture } from "../pictures/upload";
import "../pictures/pictures.css";

/** DocBook's elements around a picture, which are invalid without it. */
const WRAPPER_TYPES = new Set(["imageobject", "mediaobject"]);

export class PagePictures {
  readonly loader: PictureLoader;

  constructor(
    sheet: HTMLElement,
    private readonly editor: Editor,
    private readonly session: PageSession,
    private readonly host: PageHost,
  ) {
    this.loader = new PictureLoader(host.api);
    definePictureElement(this.loader);
    // A file that is dropped beside the page would otherwise replace the editor.
    for (const type of ["dragover", "drop"] as const) {
      addEventListener(type, (event) => this.handleDrag(event, sheet));
    }
    sheet.addEventListener("keydown", (event) => this.handleKey(event), { capture: true });
    sheet.addEventListener("click", ({ target }) => this.handleClick(target as HTMLElement));
  }

  /** Lets the user choose files, and adds them at the caret. */
  choosePictures(): void {
    chooseFiles(true, (files) => this.insertFiles(files));
  }

  insertFiles(files: File[]): void {
    void this.insertNodes(
      files.map((file) => ({ type: "image", file })),
      "",
    );
  }

  /** Stores the files that `nodes` hold, and then pastes the nodes, less the refused pictures. */
  async insertNodes(nodes: CopiedNode[], text: string): Promise<void> {
    this.editor.leaveSelectedStub();
    const command = this.storeFiles(nodes).then((stored): Command | undefined =>
      stored.length === 0 ? undefined : (draft) => pasteContent(draft, createContent(stored, text)),
    );
    if (!(await this.host.trackCommand(this.editor.runPendingCommand(command)))) {
      this.showWarning("The picture was not added. Click where it belongs, and add it again.");
    }
  }

  /** Returns the node of the selected picture, or its outermost wrapper. */
  findSelectedPicture(): PageNode | undefined {
    const { selection } = this.editor.view.state;
    const dom =
      selection instanceof NodeSelection ? (selection.node.attrs.dom as DomAttributes) : {};
    return this.findBlock(dom["data-picture"] ?? "");
  }

  listSubtree(root: PageNode): PageNode[] {
    const { model } = this.session;
    return [...model.nodes.values()].filter(({ id }) => isInside(model, id, root.id));
  }

  deletePicture({ id }: PageNode): void {
    this.editor.leaveSelectedStub();
    this.editor.runCommand((draft) => {
      draft.setCaret(draft.from);
      draft.applyOperation({ op: "delete", node: id });
    });
  }

  showWarning(message: string): void {
    this.host.showNotice({ message, tone: "warning", key: message, isPersistent: true });
  }

  private findBlock(id: NodeId): PageNode | undefined {
    const path = listPath(this.session.model, id);
    return path.find((_, index) => !WRAPPER_TYPES.has(path[index + 1]?.type ?? ""));
  }

  private async storeFiles(nodes: CopiedNode[]): Promise<CopiedNode[]> {
    const stored: CopiedNode[] = [];
    for (const { file, ...node } of nodes) {
      const blob = file && (await this.storeFile(file));
      if (blob) stored.push({ ...node, attributes: { blob } });
      else if (!file)
        stored.push({ ...node, children: node.children && (await this.storeFiles(node.children)) });
    }
    return stored;
  }

  private storeFile(file: File): Promise<string | void> {
    return uploadPicture(this.host.api, file).catch(({ message }: Error) =>
      this.showWarning(message),
    );
  }

  private async replacePicture(node: NodeId, previous: string, file: File): Promise<void> {
    const value = await this.host.trackCommand(this.storeFile(file));
    if (!value) return;
    const operation = { op: "setAttribute", node, name: "blob", value, previous } as const;
    this.session.addIntent({ kind: "operation", operation, group: this.editor.beginStep() });
    this.editor.view.focus();
    await this.session.commitIntents();
  }

  private handleDrag(event: DragEvent, sheet: HTMLElement): void {
    if (!event.dataTransfer?.types.includes("Files")) return;
    event.preventDefault();
    const isOnPage = sheet.parentElement!.contains(event.target as Node);
    event.dataTransfer.dropEffect = isOnPage ? "copy" : "none";
    if (event.type !== "drop" || !isOnPage) return;
    const { editor } = this;
    const { doc } = editor.view.state;
    const target = editor.view.posAtCoords({ left: event.clientX, top: event.clientY });
    const text = Selection.findFrom(doc.resolve(target?.pos ?? doc.content.size), -1, true);
    const position = (text && editor.index.toPosition(text.$head.end())) ?? editor.caret;
    editor.setCaret(position);
    editor.render();
    this.insertFiles([...event.dataTransfer.files]);
  }

  private handleKey(event: KeyboardEvent): void {
    const picture = ["Backspace", "Delete"].includes(event.key) && this.findSelectedPicture();
    if (!picture) return;
    event.preventDefault();
    event.stopPropagation();
    this.deletePicture(picture);
  }

  private handleClick(target: HTMLElement): void {
    const id = target.closest<HTMLElement>("[data-picture]")?.dataset.picture;
    if (id === undefined) return;
    if (target.dataset.command === "delete") this.deletePicture(this.findBlock(id)!);
    if (target.dataset.command === "replace") {
      const previous = this.session.model.nodes.get(id)?.attributes.blob ?? "";
      chooseFiles(false, ([file]) => file && void this.replacePicture(id, previous, file));
    }
  }
}

function chooseFiles(multiple: boolean, onChoice: (files: File[]) => void): void {
  const input = Object.assign(document.createElement("input"), {
    type: "file",
    accept: MEDIA_TYPES.join(),
    multiple,
  });
  input.addEventListener("change", () => onChoice([...input.files!]));
  input.click();
}
