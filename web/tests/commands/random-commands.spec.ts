/** Random commands on random selections, compared with a model, while a second peer edits. */
import { isDeepStrictEqual } from "node:util";
import type { NodeId, Operation } from "../../src/api/types";
import { expect, test, waitForConvergence } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds } from "../support/random";
import { ACTIONS, toPosition, type Action } from "./actions";
import { DocumentGenerator, readTree } from "./documents";
import { BrowserDriver, CommandDriver, type Driver } from "./drivers";
import { describeTree, isItem, listFields, listNodes, Model, type ModelNode } from "./model";

const COMMANDS_PER_DOCUMENT = 10;

class Trial {
  private readonly random: DocumentGenerator;
  private section!: NodeId;

  constructor(
    private readonly seed: number,
    private readonly driver: Driver,
    private readonly peer: TestPeer,
    private readonly otherPeer: TestPeer,
  ) {
    this.random = new DocumentGenerator(seed);
  }

  async runCommands(commandCount: number): Promise<void> {
    for (let index = 0; index < commandCount; index++) {
      // No command applies to a section that has only its title left.
      if (
        index % COMMANDS_PER_DOCUMENT === 0 ||
        listFields(await readTree(this.peer, this.section)).length < 2
      ) {
        const node = this.random.createSection();
        this.section = (
          await this.peer.submitEdit("Ann", { op: "insert", parent: "root", node })
        ).created[0]!;
      }
      await this.checkCommand(`seed ${this.seed}, command ${index}`);
    }
  }

  private async checkCommand(label: string): Promise<void> {
    const { driver, random, peer, section } = this;
    await this.waitForSync();
    const model = new Model(await readTree(peer, section));
    const knownIds = new Set(listNodes(model.root).map(({ id }) => id));
    const [name, action] = this.drawAction(model);
    const [from, to] = action.selection.map(toPosition);
    const context = `${label}: ${name} ${JSON.stringify([from, to])} in\n${describeTree(model.root).join("\n")}`;
    const describe = (root: ModelNode) =>
      action.predictsOnlyText
        ? [
            listNodes(root)
              .map(({ label, text }) => label + text)
              .join(""),
          ]
        : describeTree(root);
    const expectTree = async (expected: string[], stage: string) => {
      const actual = describe(await readTree(peer, section, knownIds));
      // The time of an `expect` grows with the number of earlier ones, so it only reports a difference.
      if (!isDeepStrictEqual(actual, expected))
        expect(actual, `${stage}, ${context}`).toEqual(expected);
    };
    const listSelected = () => model.listSelected(action.selection).map(({ node }) => node);

    await this.showModel(model);
    await driver.selectRange(from!, to!);
    const chosen = listSelected();
    const isConcurrent = action.inputs.length > 1 || random.drawIndex(2) === 0;
    const formatOrder = () =>
      listFields(model.root)
        .map(({ node }) => node.id)
        .join();
    const order = formatOrder();
    const operation = this.drawRemoteOperation(model, action, isConcurrent);
    const remoteEdit = operation && this.otherPeer.submitEdit("Bo", operation);
    if (!isConcurrent) {
      await remoteEdit;
      if (operation && formatOrder() === order) await this.waitForRemoteEdits(model);
      await this.waitForSync();
      await this.showModel(model);
    }
    const start = describe(model.root);
    // A selection that has gained a block is no longer what the user named, so it must stay.
    if (listSelected().every((node) => chosen.includes(node))) action.updateModel();
    else model.replaceSelection([action.selection[0], action.selection[0]], action.typedText ?? "");
    let stepCount = 0;
    for (const input of action.inputs) {
      const editCount = driver.editCount;
      await input(driver);
      if (driver.editCount > editCount) stepCount++;
    }
    await remoteEdit;
    await this.waitForSync();
    await expectTree(describe(model.root), `result after ${JSON.stringify(operation)}`);
    for (let step = 0; step < stepCount; step++) await driver.revertStep("undo");
    await expectTree(start, "undo");
    for (let step = 0; step < stepCount; step++) await driver.revertStep("redo");
    await expectTree(describe(model.root), "redo");
    const title = { node: section, field: "label", offset: 0 } as const;
    await driver.selectRange(title, title);
    await driver.pressKey("Tab"); // An emptied line stays on the page until a key is pressed elsewhere.
  }

  private drawAction(model: Model): [string, Action] {
    for (;;) {
      const [name, createAction] = this.random.drawItem(Object.entries(ACTIONS));
      for (let attempt = 0; attempt < 10; attempt++) {
        const action = createAction(model, this.random);
        if (action) return [name, action];
      }
    }
  }

  /**
   * Deletes or moves a block, also in `model`. If that is concurrent with the command, it stays away
   * from the command's blocks, because the model has no merge rules.
   */
  private drawRemoteOperation(
    model: Model,
    action: Action,
    isConcurrent: boolean,
  ): Operation | undefined {
    const points = isConcurrent
      ? [...model.listSelected(action.selection), action.destination]
      : action.selection;
    const isUsed = (node?: ModelNode) =>
      points.some((point) => node && point && listNodes(node).includes(point.node));
    const sectionBlocks = listNodes(model.root).flatMap((node) =>
      node.type === "section" ? node.children.filter(({ type }) => type !== "section") : [],
    );
    const isDistant = (block: ModelNode) =>
      [-2, -1, 0, 1, 2].every((distance) => !isUsed(model.getSibling(block, distance)));
    const blocks = sectionBlocks.filter((block) => !isConcurrent || isDistant(block));
    const candidates = blocks
      .flatMap(listNodes)
      .filter((node) => !node.slot && !isUsed(node) && model.getParent(node).children.length > 1);
    if (candidates.length === 0 || this.random.drawIndex(3) === 0) return undefined;
    const [node, previous] = [this.random.drawItem(candidates), this.random.drawItem(blocks)];
    model.replaceNode(node);
    if (isItem(node) || node === previous || this.random.drawIndex(3) === 0)
      return { op: "delete", node: node.id };
    model.replaceNode(previous, previous, node);
    return { op: "move", node: node.id, parent: model.getParent(node).id, after: previous.id };
  }

  /**
   * The page looks the same before and after a move to the same position, but a deletion keeps a
   * node whose move the page had not read. A temporary paragraph shows that it has.
   */
  private async waitForRemoteEdits(model: Model): Promise<void> {
    const insert = { op: "insert", parent: this.section, node: { type: "para" } } as const;
    const { created } = await this.otherPeer.submitEdit("Bo", insert);
    await this.waitForSync();
    await this.showModel(model, created);
    await this.otherPeer.submitEdit("Bo", { op: "delete", node: created[0]! });
  }

  private showModel({ root }: Model, trailingNodes: NodeId[] = []): Promise<void> {
    return this.driver.showSection(this.section, [
      ...listFields(root).map(({ node }) => node.id),
      ...trailingNodes,
    ]);
  }

  private async waitForSync(): Promise<void> {
    await this.driver.endBurst?.();
    return waitForConvergence(this.peer, this.otherPeer);
  }
}

const MANUAL = { type: "book", label: "Manual" };

for (const seed of listSeeds("1")) {
  test(`500 random commands equal the model, seed ${seed}`, async ({ startPeers }) => {
    const [peer, otherPeer] = await startPeers(MANUAL);
    await new Trial(seed, new CommandDriver(peer), peer, otherPeer).runCommands(500);
  });
}

for (const seed of listSeeds("3")) {
  test(`60 random commands in the browser equal the model, seed ${seed}`, async ({
    startPeers,
    openEditor,
  }) => {
    const [peer, otherPeer] = await startPeers(MANUAL);
    const driver = new BrowserDriver(await openEditor(peer, "Ann"));
    await new Trial(seed, driver, peer, otherPeer).runCommands(60);
  });
}
