import type { ItemPage, ManualNode, Operation } from "../../src/api/types";
import { expect, test, waitForConvergence } from "../support/fixtures";
import { editConcurrently, indexNodes, openPanel, SMALL_MANUAL } from "../support/shell";

type GetId = (content: string) => string;

interface Scenario {
  headline: string;
  /** Ada's and then Ben's concurrent operations. */
  operations: (getId: GetId) => [Operation, Operation];
  statements: string[];
  /** The button to click, and the text of the side that it belongs to. */
  choice: [label: string, side?: string];
  expected: (getId: GetId) => [content: string, Partial<ManualNode>];
  /** Whether one of the operations creates the expected node. */
  isNewNode?: boolean;
}

const TORQUE = "Torque to 50 Nm.";

const SCENARIOS: Scenario[] = [
  {
    headline: "The same text was changed twice",
    operations: (getId) => [
      { op: "text", node: getId(TORQUE), offset: 10, delete: 2, insert: "55" },
      { op: "text", node: getId(TORQUE), offset: 10, delete: 2, insert: "60" },
    ],
    statements: ["Ada wrote Torque to 55 Nm.", "Ben wrote Torque to 60 Nm."],
    choice: ["Use this", "Ada"],
    expected: () => [TORQUE, { text: "Torque to 55 Nm." }],
  },
  {
    headline: "Renamed in different ways",
    operations: (getId) => [
      { op: "relabel", node: getId("Deck"), label: "Main deck" },
      { op: "relabel", node: getId("Deck"), label: "Car deck" },
    ],
    statements: ["Ada named it Main deck", "Ben named it Car deck"],
    choice: ["Use this"],
    expected: () => ["Deck", { label: "Main deck" }],
  },
  {
    headline: "Different values for “status”",
    operations: (getId) => [
      { op: "setAttribute", node: getId("Deck"), name: "status", value: "draft" },
      { op: "setAttribute", node: getId("Deck"), name: "status", value: "approved" },
    ],
    statements: ["Ada set it to draft", "Ben set it to approved"],
    choice: ["Use this"],
    expected: () => ["Deck", { attributes: { status: "draft" } }],
  },
  {
    headline: "A column was moved to different places",
    operations: (getId) => [
      { op: "setAttribute", node: getId("Deck"), name: "keel-position-3", value: "1.4382" },
      { op: "setAttribute", node: getId("Deck"), name: "keel-position-3", value: "4.7065" },
    ],
    statements: ["Ada put it further left", "Ben put it further right"],
    choice: ["Use this"],
    expected: () => ["Deck", { attributes: { "keel-position-3": "1.4382" } }],
  },
  {
    headline: "A cell was merged in different ways",
    operations: (getId) => [
      { op: "setAttribute", node: getId("Deck"), name: "morerows", value: "1" },
      { op: "setAttribute", node: getId("Deck"), name: "morerows", value: "2" },
    ],
    statements: ["Ada gave it 2 rows", "Ben gave it 3 rows"],
    choice: ["Use this"],
    expected: () => ["Deck", { attributes: { morerows: "1" } }],
  },
  {
    headline: "Moved to different places",
    operations: (getId) => [
      { op: "move", node: getId("Deck"), parent: getId("Hull") },
      { op: "move", node: getId("Deck"), parent: getId("Engine") },
    ],
    statements: ["Ada moved it into “1 Hull”", "Ben moved it into “2 Engine”"],
    choice: ["Use this"],
    expected: (getId) => ["Deck", { parent: getId("Hull") }],
  },
  {
    headline: "A move could not be applied",
    operations: (getId) => [
      { op: "move", node: getId("Hull"), parent: getId("Engine") },
      { op: "move", node: getId("Engine"), parent: getId("Hull") },
    ],
    statements: ["Ben moved it into “1.3 Hull”", "Ada moved “1.3 Hull” into it", "inside itself"],
    choice: ["Use this", "Ben"],
    expected: (getId) => ["Manual", { children: ["Hull", "Deck"].map(getId) }],
  },
  {
    headline: "Moved to different places",
    operations: (getId) => [
      { op: "move", node: getId("Deck"), parent: getId("Manual"), after: getId("Hull") },
      { op: "move", node: getId("Deck"), parent: getId("Manual"), after: null },
    ],
    statements: ["Ada moved it into “Manual”, after “2 Hull”", "“Manual”, at the start"],
    choice: ["Use this", "Ada"],
    expected: (getId) => ["Manual", { children: ["Hull", "Deck", "Engine"].map(getId) }],
  },
  {
    headline: "Split while it was moved",
    operations: (getId) => [
      { op: "split", node: getId("Hull"), at: getId("Anodes"), label: "Protection" },
      { op: "move", node: getId("Hull"), parent: getId("Deck") },
    ],
    statements: ["Ada split off", "Ben moved it into"],
    choice: ["Keep as it is"],
    expected: (getId) => ["Hull", { parent: getId("Deck") }],
  },
  {
    headline: "Split while “condition” was changed",
    operations: (getId) => [
      { op: "split", node: getId("Hull"), at: getId("Anodes"), label: "Protection" },
      { op: "setAttribute", node: getId("Hull"), name: "condition", value: "steel" },
    ],
    statements: ["Ada split off", "Ben set it to steel"],
    choice: ["Change all parts"],
    expected: () => ["Protection", { attributes: { condition: "steel" } }],
    isNewNode: true,
  },
  {
    headline: "Moved and deleted at the same time",
    operations: (getId) => [
      { op: "move", node: getId("Deck"), parent: getId("Engine") },
      { op: "delete", node: getId("Engine") },
    ],
    statements: ["Ada moved it into “2 Engine”", "Ben deleted “2 Engine”"],
    choice: ["Restore the section"],
    expected: () => ["Injectors", { state: "live" }],
  },
  {
    headline: "Edited and deleted at the same time",
    operations: (getId) => [
      { op: "text", node: getId(TORQUE), offset: 0, insert: "Then: " },
      { op: "delete", node: getId("Engine") },
    ],
    statements: ["Ada edited it", "Ben deleted “Engine”"],
    choice: ["Restore the section"],
    expected: () => [TORQUE, { state: "live", text: `Then: ${TORQUE}` }],
  },
];

for (const { headline, operations, statements, choice, expected, isNewNode } of SCENARIOS) {
  test(`a conflict is explained and resolved with one click: ${headline} (${statements[0]})`, async ({
    startPeers,
    openEditor,
  }) => {
    const [first, second] = await startPeers(SMALL_MANUAL);
    const getId = await indexNodes(first);
    const page = await openEditor(first, "Ada");
    const [adaOperation, benOperation] = operations(getId);
    await editConcurrently(first, second, async () => {
      await first.submitEdit("Ada", adaOperation);
      await second.submitEdit("Ben", benOperation);
    });
    const panel = await openPanel(page, "Conflicts 1");
    const card = panel.getByRole("article", { name: headline });
    for (const statement of [...statements, "today"]) await expect(card).toContainText(statement);
    const [label, side] = choice;
    const scope = side ? card.getByRole("listitem").filter({ hasText: side }) : card;
    await scope.getByRole("button", { name: label }).click();
    await expect(panel).toContainText("No conflicts");

    await waitForConvergence(first, second);
    const [content, fields] = expected(getId);
    const id = (isNewNode ? await indexNodes(second) : getId)(content);
    expect(await second.api.getNode(id)).toMatchObject(fields);
    expect((await second.api.requestJson<ItemPage<unknown>>("GET", "/conflicts")).items).toEqual(
      [],
    );
  });
}
