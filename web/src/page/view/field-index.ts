import type { Node } from "prosemirror-model";
import type { Field, Position } from "../model/anchors";
import { isInsideLineBreak } from "./line-breaks";

export interface RenderedField extends Field {
  /** The document position of offset 0. */
  start: number;
  length: number;
}

/** The fields of one ProseMirror document in order; converts between the two kinds of position. */
export class FieldIndex {
  readonly fields: RenderedField[] = [];
  private readonly indexes = { label: new Map<string, number>(), text: new Map<string, number>() };

  /** `newIds` names the nodes that have been replaced since `doc` was rendered. */
  constructor(
    readonly doc: Node,
    private readonly newIds?: ReadonlyMap<string, string>,
  ) {
    doc.descendants((node, position) => {
      if (!node.isTextblock) return true;
      const { node: id, field } = this.readField(node);
      this.indexes[field].set(id, this.fields.length);
      this.fields.push({ node: id, field, start: position + 1, length: node.content.size });
      return false;
    });
  }

  /** Returns -1 for a field that is not rendered. */
  indexOf({ node, field }: Field): number {
    return this.indexes[field].get(node) ?? -1;
  }

  getField(field: Field): RenderedField | undefined {
    return this.fields[this.indexOf(field)];
  }

  toDocumentPosition(position: Position): number | undefined {
    const field = this.getField(position);
    return field && field.start + Math.min(position.offset, field.length);
  }

  /** Returns undefined for a position between blocks. */
  toPosition(documentPosition: number): Position | undefined {
    const { parent, parentOffset } = this.doc.resolve(
      isInsideLineBreak(this.doc, documentPosition) ? documentPosition - 1 : documentPosition,
    );
    const { node, field } = this.readField(parent);
    return parent.isTextblock ? { node, field, offset: parentOffset } : undefined;
  }

  private readField(textblock: Node): Field {
    const { node, field } = textblock.attrs as Field;
    return { node: this.newIds?.get(node) ?? node, field };
  }
}
