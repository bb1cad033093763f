/**
 * The outline's one input for titles. It belongs to no row, so it takes keys from the moment of the
 * command, before the peer has answered, and stays open whatever happens to the row.
 */
import { signal } from "@preact/signals";
import { createRef } from "preact";
import { useEffect, useLayoutEffect } from "preact/hooks";
import type { NodeId } from "../../api/types";
import { ROW_HEIGHT, type OutlineModel } from "./model";

export interface Naming {
  /** The node that holds the label; null if the command was refused. */
  node: Promise<NodeId | null>;
  /** The label that the field showed at first. */
  original: string;
  /** What the user confirmed. */
  label?: string;
  /** Whether the user has replaced all of `original`. */
  isRetyped?: boolean;
}

export class TitleField {
  readonly reference = createRef<HTMLInputElement>();
  readonly nodeId = signal<NodeId | null>(null);
  private naming: Naming | null = null;

  constructor(
    readonly model: OutlineModel,
    private readonly saveLabel: (naming: Naming, label: string) => void,
  ) {
    addEventListener("pagehide", () => this.close(true));
  }

  get isOpen(): boolean {
    return this.naming !== null;
  }

  private get input(): HTMLInputElement {
    return this.reference.current!;
  }

  /** Takes the focus at once. The caller names the node later. */
  open(guessedLabel: string): {
    setNode(node: NodeId | null): void;
    setUnsavedNode(node: NodeId): void;
    replaceOriginal(label: string): boolean;
  } {
    this.close(true);
    const { promise, resolve } = Promise.withResolvers<NodeId | null>();
    const naming = (this.naming = { node: promise, original: guessedLabel });
    Object.assign(this.input, { hidden: false, value: guessedLabel });
    this.moveToRow(this.model.findRowIndex(this.model.selectedId.value));
    this.input.focus({ preventScroll: true });
    this.input.select();
    const setNode = (node: NodeId | null) => {
      const labelNode = this.model.findRow(node)?.labelNode ?? node;
      resolve(labelNode);
      if (naming !== this.naming) return;
      if (node === null) return this.close(false);
      this.nodeId.value = node;
    };
    return {
      setNode,
      setUnsavedNode: resolve,
      replaceOriginal: (label) => this.replaceOriginal(naming, label),
    };
  }

  close(isConfirmed: boolean): void {
    const { naming, input } = this;
    if (!naming) return;
    this.naming = this.nodeId.value = null;
    const label = (naming.label = input.value.trim());
    if (isConfirmed && label !== naming.original.trim()) this.saveLabel(naming, label);
    if (document.activeElement === input) input.closest<HTMLElement>("[role=tree]")!.focus();
    input.hidden = true;
  }

  moveToRow(index: number | null): void {
    if (index !== null) this.input.style.top = `${index * ROW_HEIGHT}px`;
  }

  /** Shows `node` where a colleague has moved it. */
  async followNode(node: NodeId): Promise<void> {
    if ((await this.model.selectNode(node))?.state !== "deleted") return;
    const message =
      "Someone has deleted the section that you are renaming. Its new title goes to the memory area.";
    this.model.workspace.feedback.showNotice({ message, tone: "warning", key: "outline-refusal" });
  }

  /**
   * Earlier commands have selected another row than the one whose label the field showed. Returns
   * false if the user has built on that label.
   */
  private replaceOriginal(naming: Naming, label: string): boolean {
    const isOpen = naming === this.naming;
    const typed = naming.label ?? this.input.value;
    if (isOpen && typed === naming.original) {
      this.input.value = label;
      this.input.select();
    } else if (!naming.isRetyped && typed !== naming.original) {
      const message = `Nothing was renamed, because the selection has moved. Your text: “${typed}”`;
      this.model.workspace.feedback.showNotice({ message, tone: "warning", isPersistent: true });
      return false;
    }
    naming.original = label;
    return true;
  }

  /** Call it before each change of the input's value. */
  handleInput(): void {
    const { selectionStart, selectionEnd, value } = this.input;
    if (this.naming) this.naming.isRetyped ||= selectionEnd! - selectionStart! === value.length;
  }
}

export function TitleInput({ field }: { field: TitleField }) {
  const node = field.nodeId.value;
  const index = field.model.findRowIndex(node);
  useLayoutEffect(() => field.moveToRow(index), [index]);
  useEffect(() => {
    if (node !== null && index === null) field.model.runCommand(() => field.followNode(node));
  }, [node, index]);

  function handleKey(event: KeyboardEvent) {
    event.stopPropagation();
    if (event.isComposing || event.repeat) return;
    if (event.key === "Enter" || event.key === "Escape") field.close(event.key === "Enter");
  }

  return (
    <input
      ref={field.reference}
      hidden
      class="outline-rename"
      aria-label="Title"
      onKeyDown={handleKey}
      onBeforeInput={() => field.handleInput()}
      // A switch to another window leaves the input active, and the title unfinished.
      onBlur={({ target }) => document.activeElement === target || field.close(true)}
    />
  );
}
