/** Runs commands on a section of a real peer without a browser, and shows their drafts. */
import type { NewNode, NodeId } from "../../src/api/types";
import { Draft, type Command } from "../../src/page/commands/draft";
import type { Field, Position } from "../../src/page/model/anchors";
import { DurableQueue } from "../../src/page/sync/durable-queue";
import { applyAliases, type Intent } from "../../src/page/sync/intents";
import { PageSession } from "../../src/page/sync/session";
import { UndoHistory } from "../../src/page/sync/undo-history";
import { FieldIndex } from "../../src/page/view/field-index";
import { PageRenderer } from "../../src/page/view/render";
import { RenderCache } from "../../src/page/view/render-cache";
import type { TestPeer } from "../support/peer";

export class DraftRunner {
  readonly session: PageSession;
  readonly savedIntents: Intent[] = [];
  /** The values whose local ids are replaced once their nodes are saved. */
  readonly aliasedValues: unknown[] = [];
  private readonly history: UndoHistory;

  constructor(
    private readonly peer: TestPeer,
    windowSize: number,
  ) {
    const queue = new DurableQueue({ getItem: () => null, setItem() {}, removeItem() {} }, "");
    this.session = new PageSession(peer.api, queue, {
      listSelectedNodes: () => [],
      getWindowSize: () => windowSize,
      onRead: (aliases, saved) => {
        applyAliases(this.aliasedValues, aliases);
        this.savedIntents.push(...saved);
      },
      onQueueChange() {},
      onRefusal(_intents, error) {
        throw error;
      },
    });
    this.history = new UndoHistory(this.session);
  }

  async openSection(children: NewNode[]): Promise<NodeId> {
    const node = { type: "section", label: "Pumps", children };
    const { created } = await this.peer.submitEdit("Ann", { op: "insert", parent: "root", node });
    await this.session.openNode(created[0]!);
    return created[0]!;
  }

  listFields(caret?: Position): Field[] {
    const renderer = new PageRenderer(this.session.model, caret, new RenderCache());
    return new FieldIndex(renderer.renderDocument()).fields;
  }

  getText({ node, field }: Field): string {
    return this.session.model.nodes.get(node)![field];
  }

  /** Resolves once the changes of `command` are saved. */
  async runCommand(from: Position, to: Position, command: Command): Promise<Draft> {
    const beginStep = () => this.history.beginStep(null);
    const draft = new Draft(this.session, this.listFields(to), from, to, beginStep);
    command(draft);
    this.aliasedValues.push(draft.from);
    await this.session.commitIntents();
    return draft;
  }
}
