/** In a partly loaded list, a command does what it would in a whole one, or nothing and says so. */
import type { NewNode } from "../../src/api/types";
import { createContent } from "../../src/page/clipboard/content";
import { pasteContent } from "../../src/page/clipboard/paste";
import type { Command } from "../../src/page/commands/draft";
import { toggleFormat } from "../../src/page/commands/format-commands";
import { KEY_COMMANDS } from "../../src/page/commands/key-commands";
import { runTableAction } from "../../src/page/commands/table-commands";
import type { Position } from "../../src/page/model/anchors";
import { describeExport } from "../page/support";
import { expect, test } from "../support/fixtures";
import { listSeeds, Random } from "../support/random";
import { DraftRunner } from "./draft-runner";

const WINDOW_SIZE = 4;
const CHILD_COUNT = 11;

const createNodes = (create: (index: number) => NewNode) =>
  Array.from({ length: CHILD_COUNT }, (_, index) => create(index));
const createRow = (name: string): NewNode => ({
  type: "row",
  children: ["a", "b"].map((column) => ({ type: "entry", text: name + column })),
});
const createGroup = (type: string): NewNode => ({ type, children: [createRow(type)] });
const ROWS = createNodes((index) => createRow(`r${index}`));
const createProcedure = (create: (text: string) => Partial<NewNode>): NewNode => ({
  type: "procedure",
  label: "Steps",
  children: createNodes((index) => ({ type: "step", ...create(`s${index}`) })),
});

const BLOCKS: NewNode[] = [
  createProcedure((text) => ({ text })),
  createProcedure((text) => ({ children: [{ type: "para", text }] })),
  {
    type: "step",
    text: "Top",
    children: createNodes((index) => ({ type: "para", text: `p${index}` })),
  },
  { type: "table", label: "Rows", children: [createGroup("thead"), ...ROWS] },
  {
    type: "table",
    label: "Groups",
    children: [createGroup("thead"), createGroup("tfoot"), { type: "tbody", children: ROWS }],
  },
];

const COMMANDS: Record<string, Command> = {
  ...KEY_COMMANDS,
  bold: (draft) => toggleFormat(draft, "bold"),
  deleteRow: (draft) => runTableAction(draft, "deleteRow"),
  pasteLines: (draft) => pasteContent(draft, createContent([], "x\ny\nz")),
};

for (const seed of listSeeds("1")) {
  test(`commands at the edge of a window equal those on all rows, seed ${seed}`, async ({
    startPeers,
  }) => {
    const [peer] = await startPeers({ type: "book", label: "Manual" }, 1);
    const random = new Random(seed);
    for (const block of BLOCKS) {
      for (const [name, command] of Object.entries(COMMANDS)) {
        for (let trial = 0; trial < 4; trial++) {
          const [partial, whole] = [new DraftRunner(peer, WINDOW_SIZE), new DraftRunner(peer, 100)];
          const content = [block, { type: "para", text: "End" }];
          const sections = [await partial.openSection(content), await whole.openSection(content)];
          const list = [...partial.session.model.nodes.values()].find(({ window }) => window)!;
          partial.session.moveWindow(list.id, random.drawIndex(CHILD_COUNT - 2));
          await partial.session.waitForRead();
          const texts = partial
            .listFields()
            .slice(1)
            .map((field) => partial.getText(field));
          const start = random.drawIndex(texts.length);
          const end = Math.min(texts.length - 1, start + random.drawItem([0, 0, 1, 4]));
          const offset =
            random.drawIndex(3) === 0 ? texts[start]!.length : random.drawItem([0, 0, 1]);
          const results = [];
          for (const [index, runner] of [partial, whole].entries()) {
            const findPosition = (text: string, offset: number): Position => {
              const { node, field } = runner
                .listFields()
                .find((other) => runner.getText(other) === text)!;
              return { node, field, offset };
            };
            const from = findPosition(texts[start]!, offset);
            const to = start === end ? from : findPosition(texts[end]!, 1);
            const draft = await runner.runCommand(from, to, command);
            const markCount = runner.savedIntents.filter(({ kind }) => kind === "mark").length;
            const caret = draft.hasChanges ? "" : draft.getText(draft.from);
            const isDeclined =
              !draft.hasChanges &&
              !!(draft.refusal ?? draft.unconfirmedDeletion ?? draft.needsLaterRows);
            results.push({
              isDeclined,
              state: { tree: await describeExport(peer, sections[index]!), markCount, caret },
            });
          }
          const context = `${name} from ${texts[start]}:${offset} to ${texts[end]} of ${texts.join()}`;
          if (!results[0]!.isDeclined)
            expect.soft(results[0]!.state, context).toEqual(results[1]!.state);
          await peer.submitEdit(
            "Ann",
            ...sections.map((node) => ({ op: "delete", node }) as const),
          );
        }
      }
    }
  });
}
