/** A cut that is pasted at the same caret leaves each text in its blocks, under its conditions. */
import type { NewNode, NodeId } from "../../src/api/types";
import { createContent } from "../../src/page/clipboard/content";
import { cutSelection } from "../../src/page/clipboard/copy";
import { pasteContent } from "../../src/page/clipboard/paste";
import { findDeletionVersion } from "../../src/page/sync/base-version";
import { expect, test } from "../support/fixtures";
import type { TestPeer } from "../support/peer";
import { listSeeds, Random } from "../support/random";
import { DraftRunner } from "./draft-runner";

function createBlocks(random: Random): NewNode[] {
  let textCount = 0;
  const createText = () => `${++textCount}0${textCount}`;
  const repeat = (create: () => NewNode) => Array.from({ length: 1 + random.drawIndex(3) }, create);
  const drawAttributes = () =>
    random.drawIndex(4) === 0 ? { condition: `H-${textCount}` } : undefined;
  const createLine = (type = "para"): NewNode => ({
    type,
    text: createText(),
    attributes: drawAttributes(),
  });
  const createStep = (depth: number): NewNode => {
    const attributes = drawAttributes();
    if (random.drawIndex(3) === 0) return createLine("step");
    const substeps = depth === 0 && random.drawIndex(2) === 0 ? repeat(() => createStep(1)) : [];
    const caution =
      random.drawIndex(4) === 0 ? [{ type: "caution", children: repeat(createLine) }] : [];
    return { type: "step", attributes, children: [...repeat(createLine), ...caution, ...substeps] };
  };
  const createRow = () => ({ type: "row", children: [createLine("entry"), createLine("entry")] });
  const factories = [
    () => createLine(),
    () => ({ type: "procedure", children: repeat(() => createStep(0)) }),
    () => ({ type: "warning", children: repeat(createLine) }),
    () => ({ type: "table", label: createText(), children: repeat(createRow) }),
  ];
  return Array.from({ length: 4 }, () => random.drawItem(factories)());
}

/** Returns each text with the types and conditions around it, and the numbers of its steps. */
async function describeTexts(peer: TestPeer, section: NodeId): Promise<string[]> {
  const paths = new Map([[section, ""]]);
  let stepCount = 0;
  return (await peer.exportNodes()).flatMap(({ id, parent, type, attributes, label, text }) => {
    if (!paths.has(parent ?? "")) return [];
    const number = type === "step" ? ++stepCount : "";
    paths.set(id, `${paths.get(parent!)}/${type}${number}[${attributes.condition ?? ""}]`);
    return label + text ? `${paths.get(id)} ${label}${text}` : [];
  });
}

for (const seed of listSeeds("1")) {
  test(`150 random cuts are pasted back unchanged, seed ${seed}`, async ({ startPeers }) => {
    const [peer] = await startPeers({ type: "book", label: "Manual" }, 1);
    const random = new Random(seed);
    for (let trial = 0; trial < 150; trial++) {
      const runner = new DraftRunner(peer, 100);
      const section = await runner.openSection(createBlocks(random));
      const expected = await describeTexts(peer, section);
      const fields = runner
        .listFields()
        .filter((field) => runner.getText(field) !== "")
        .slice(1);
      const start = random.drawIndex(fields.length - 1);
      const end = Math.min(
        fields.length - 1,
        start + 1 + random.drawIndex(random.drawItem([1, 3, 8])),
      );
      const [from, to] = [fields[start]!, fields[end]!].map((field) => {
        const offset = random.drawItem([0, 1, runner.getText(field).length]);
        return { node: field.node, field: field.field, offset };
      });
      const context = `trial ${trial}: ${runner.getText(from!)}:${from!.offset} to ${runner.getText(to!)}:${to!.offset}`;
      let cut: ReturnType<typeof cutSelection>;
      const draft = await runner.runCommand(from!, to!, (draft) => {
        runner.aliasedValues.push((cut = cutSelection(draft)));
      });
      const { nodes, deleted } = cut!;
      runner.session.baseVersions.addVersion(findDeletionVersion(deleted, runner.savedIntents));
      await runner.runCommand(draft.from, draft.from, (draft) =>
        pasteContent(draft, createContent(nodes, ""), deleted),
      );
      expect.soft(await describeTexts(peer, section), context).toEqual(expected);
      await peer.submitEdit("Ann", { op: "delete", node: section });
    }
  });
}
