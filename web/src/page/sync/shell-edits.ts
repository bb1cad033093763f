/** The edits that the shell saves through the page's queue, so that they survive a reload. */
import type { NewNode, NodeId } from "../../api/types";
import {
  applyAliases,
  assignLocalIds,
  createLocalId,
  type Aliases,
  type Change,
  type Intent,
} from "./intents";
import type { PageSession } from "./session";

export class ShellEdits {
  /** The temporary id of each inserted node stands for itself until the node is saved. */
  private readonly aliases: Aliases = new Map();

  constructor(
    private readonly session: PageSession,
    private readonly onChange: () => void,
  ) {}

  renameNode(node: NodeId, label: string, previous?: string): Promise<string | undefined> {
    const operation = { op: "relabel", node, label, previous } as const;
    return this.saveChange({ kind: "operation", operation });
  }

  insertNode(parent: NodeId, after: NodeId | undefined, node: NewNode, baseVersion: string) {
    const content = assignLocalIds(node);
    const { id } = content;
    this.aliases.set(id, { id, shift: 0 });
    const saved = this.saveChange({ kind: "insert", parent, after, content }, baseVersion).then(
      (edit) => (edit === undefined ? undefined : { edit, id: this.aliases.get(id)!.id }),
    );
    return { id, saved };
  }

  addAliases(aliases: Aliases): void {
    for (const [id, alias] of aliases) if (this.aliases.has(id)) this.aliases.set(id, alias);
  }

  /** Resolves with the edit, or with undefined if the peer has refused it. */
  private async saveChange(change: Change, baseVersion?: string): Promise<string | undefined> {
    const { session } = this;
    const group = createLocalId();
    applyAliases(change, this.aliases);
    const intent: Intent = { ...change, group };
    session.addIntent(intent);
    // The version of the page, which the session assigns, does not cover the outline's nodes.
    intent.baseVersion = baseVersion;
    void session.commitIntents();
    this.onChange();
    while (session.queue.intents.some((intent) => intent.group === group)) {
      await session.waitForRead();
    }
    const [edit] = session.savedEdits.listEdits(group);
    session.savedEdits.forgetGroup(group);
    return edit;
  }
}
