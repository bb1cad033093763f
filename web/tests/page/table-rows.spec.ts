import type { NewNode } from "../../src/api/types";
import { expect, test } from "../support/fixtures";
import { OpenSection } from "./open-section";
import { createManual, expectTexts } from "./support";

const createCell = (text: string, attributes = {}): NewNode => ({ type: "td", text, attributes });
const createRow = (...children: NewNode[]): NewNode => ({ type: "tr", children });

test("a row under a merged cell of an HTML table does not move", async ({
  startPeers,
  openEditor,
}) => {
  const children = [
    createRow(createCell("P1", { rowspan: "2" }), createCell("10")),
    createRow(createCell("11")),
    createRow(createCell("P2"), createCell("30")),
  ];
  const [peer] = await startPeers(createManual({ type: "informaltable", children }));
  const id = await peer.findNodeId("Pumps");
  const ann = new OpenSection(await openEditor(peer, "Ann", id), peer, id);
  await ann.selectText("1|1");

  await ann.page.keyboard.press("Alt+ArrowDown");

  await expect(ann.page.getByText("before you move a row")).toBeVisible();
  await expectTexts(ann.page, ["P1", "10", "11", "P2", "30"]);
});
